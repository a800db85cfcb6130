package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"

	"github.com/spf13/cobra"
)

// printer writes a command's result as text or, with --json, as JSON.
type printer struct {
	isJSON    bool
	getOutput func() io.Writer
}

func (p *printer) addFlag(command *cobra.Command) {
	p.getOutput = command.OutOrStdout
	command.Flags().BoolVar(&p.isJSON, "json", false, "print JSON")
}

// printResult prints value as one line of JSON, or else calls printText.
func printResult[T any](p *printer, value T, printText func(output io.Writer)) error {
	if p.isJSON {
		return json.NewEncoder(p.getOutput()).Encode(value)
	}
	var text bytes.Buffer
	printText(&text)
	_, err := text.WriteTo(p.getOutput())
	return err
}

// printSentence prints value as JSON, or else text.
func printSentence[T any](p *printer, value T, text string) error {
	return printResult(p, value, func(output io.Writer) { fmt.Fprintln(output, text) })
}
