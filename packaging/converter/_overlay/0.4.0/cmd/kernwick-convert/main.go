// Command kernwick-convert writes the export of a ledger that an earlier release has stored.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"strings"
	"syscall"

	"github.com/kernwick/kernwick/internal/ledger/offline"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/unnumbered"
)

const usage = `Usage: kernwick-convert --data-directory DIRECTORY --site SITE >FILE

Writes the export of the site's ledger, as an earlier release of Kernwick stored it on one voter. It only reads the
directory. "kernwick sites upgrade" runs it on each voter. Run it yourself only if voters are gone for good, and pass
the file to "kernwick sites recover SITE --accept-data-loss --from FILE".

A ledger of 0.1.0 has no settings. The restore takes them from the node.yaml of its voters, unless you pass both
--robot-classes and --history.

`

// exitCodeNoLog tells the gateway that the directory has no entry of the ledger.
const exitCodeNoLog = 3

func main() {
	var conversion unnumbered.Conversion
	flag.StringVar(&conversion.Directory, "data-directory", "", "the voter's data `directory`")
	flag.StringVar(&conversion.Site, "site", "", "the `site` of the ledger")
	flag.BoolVar(&conversion.IsInPlace, "in-place", false, "omit the payloads and audit events that stay in the directory's own files")
	flag.Func("robot-classes", "for a ledger without settings: robot_classes of the voters' node.yaml, separated by commas",
		func(text string) error {
			conversion.RobotClasses = strings.Split(text, ",")
			return nil
		})
	flag.DurationVar(&conversion.History, "history", 0, "for a ledger without settings: history of the voters' node.yaml")
	flag.Usage = func() {
		fmt.Fprint(os.Stderr, usage)
		flag.PrintDefaults()
	}
	if flag.Parse(); conversion.Directory == "" || conversion.Site == "" || flag.NArg() > 0 ||
		(len(conversion.RobotClasses) == 0) != (conversion.History == 0) {
		flag.Usage()
		os.Exit(2)
	}
	if info, err := os.Stdout.Stat(); err == nil && info.Mode()&fs.ModeCharDevice != 0 {
		fmt.Fprintln(os.Stderr, "kernwick-convert: the export is binary; redirect the standard output to a file")
		os.Exit(2)
	}
	conversion.Logger = slog.New(readOnlyHandler{slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn})})
	numbered := offline.Conversion{
		Files: store.ReadOnlyDirectory(conversion.Directory), Site: conversion.Site, IsInPlace: conversion.IsInPlace, Logger: conversion.Logger,
	}
	// A numbered history has replaced any other log. Neither conversion writes before it has found its log.
	err := numbered.WriteExport(os.Stdout)
	if errors.Is(err, offline.ErrNoLog) {
		err = conversion.WriteExport(os.Stdout)
	}
	if err != nil {
		fmt.Fprintf(os.Stderr, "kernwick-convert: site %s in %s: %v\n", conversion.Site, conversion.Directory, err)
		if errors.Is(err, unnumbered.ErrNoLog) {
			os.Exit(exitCodeNoLog)
		}
		os.Exit(1)
	}
}

// readOnlyHandler drops the errors with which a log reports that it cannot write to a store.ReadOnlyDirectory.
type readOnlyHandler struct{ slog.Handler }

func (h readOnlyHandler) Handle(ctx context.Context, record slog.Record) error {
	for attribute := range record.Attrs {
		if err, isError := attribute.Value.Any().(error); isError && errors.Is(err, syscall.EROFS) {
			return nil
		}
	}
	return h.Handler.Handle(ctx, record)
}

func (h readOnlyHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return readOnlyHandler{h.Handler.WithAttrs(attributes)}
}
