// Package yamlfile reads a YAML file strictly, and makes errors that name the file and the line.
package yamlfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// MaxBytes bounds the size of a file.
const MaxBytes = 64 << 20

var (
	unknownKeyPattern = regexp.MustCompile(`^(.*?)field (.*) not found in type .*`)
	goTypePattern     = regexp.MustCompile(`^(.*?)cannot unmarshal !!(\w+)( .*)? into .*`)
)

// Position is a value in a file. The zero Position belongs to no file.
type Position struct {
	path string
	node *yaml.Node
}

// Load decodes the single document in the file at path into target, and returns
// the position of its root. An unknown or repeated key is an error.
func Load[T any](path string, target *T) (Position, error) {
	data, err := ReadFile(path)
	if err != nil {
		return Position{}, err
	}
	return Parse(path, data, target)
}

// ReadFile returns the content of a file of at most MaxBytes.
func ReadFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, MaxBytes+1))
	if len(data) > MaxBytes {
		return nil, fmt.Errorf("%s is larger than the limit of %d bytes", path, MaxBytes)
	}
	return data, err
}

// Parse is Load for the content of a file.
func Parse[T any](path string, data []byte, target *T) (Position, error) {
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	decoder.KnownFields(true)
	if err := decoder.Decode(target); errors.Is(err, io.EOF) {
		return Position{}, fmt.Errorf("%s is empty", path)
	} else if err != nil {
		return Position{}, describeError(path, err)
	}
	for {
		var extra yaml.Node
		if err := decoder.Decode(&extra); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return Position{}, describeError(path, err)
		} else if extra.Content[0].Tag != "!!null" {
			return Position{}, Position{path, &extra}.Errorf("expected one YAML document, found another")
		}
	}
	var document yaml.Node
	if err := yaml.Unmarshal(data, &document); err != nil {
		return Position{}, describeError(path, err)
	}
	return Position{path, document.Content[0]}, nil
}

// describeError removes the names of Go types from a decoding error.
func describeError(path string, err error) error {
	lines := []string{strings.TrimPrefix(err.Error(), "yaml: ")}
	if typeError, isTypeError := errors.AsType[*yaml.TypeError](err); isTypeError {
		lines = slices.Clone(typeError.Errors)
	}
	for index, line := range lines {
		if fields := unknownKeyPattern.FindStringSubmatch(line); fields != nil {
			lines[index] = fields[1] + `unknown key "` + fields[2] + `"`
		} else if fields := goTypePattern.FindStringSubmatch(line); fields != nil {
			lines[index] = fields[1] + "the " + fields[2] + " value" + fields[3] + " has the wrong type for its key"
		}
	}
	return fmt.Errorf("%s: %s", path, strings.Join(lines, "\n"))
}

// AtLine returns the position of a line in a file that is not YAML.
func AtLine(path string, line int) Position { return Position{path, &yaml.Node{Line: line}} }

// Key returns the position of the value of key, or p if there is none.
func (p Position) Key(key string) Position {
	if p.node != nil && p.node.Kind == yaml.MappingNode {
		for i := 0; i < len(p.node.Content); i += 2 {
			if p.node.Content[i].Value == key {
				return Position{p.path, p.node.Content[i+1]}
			}
		}
	}
	return p
}

// FindValue returns the text of the scalar value of key, and whether there is such a key.
func (p Position) FindValue(key string) (text string, found bool) {
	if value := p.Key(key); value != p {
		return value.node.Value, true
	}
	return "", false
}

// Index returns the position of a list element, or p if there is none.
func (p Position) Index(index int) Position {
	if p.node != nil && p.node.Kind == yaml.SequenceNode && index < len(p.node.Content) {
		return Position{p.path, p.node.Content[index]}
	}
	return p
}

// Wrap prefixes err with the file and the line. It returns nil if err is nil.
func (p Position) Wrap(err error) error {
	if err == nil || p.node == nil {
		return err
	}
	return &lineError{position: p, cause: err}
}

type lineError struct {
	position Position
	cause    error
}

func (e *lineError) Error() string {
	return fmt.Sprintf("%s: line %d: %v", e.position.path, e.position.node.Line, e.cause)
}

func (e *lineError) Unwrap() error { return e.cause }

// GetLine returns the line that Wrap gave err, or 0.
func GetLine(err error) int {
	if wrapped, found := errors.AsType[*lineError](err); found {
		return wrapped.position.node.Line
	}
	return 0
}

// Errorf formats an error that names the file and the line.
func (p Position) Errorf(format string, arguments ...any) error {
	return p.Wrap(fmt.Errorf(format, arguments...))
}
