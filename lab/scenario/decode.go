package scenario

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

// LineError is an error in a scenario file.
type LineError struct {
	Line int
	Err  error
}

func (e *LineError) Error() string { return fmt.Sprintf("line %d: %v", e.Line, e.Err) }

func (e *LineError) Unwrap() error { return e.Err }

func newLineError(node *yaml.Node, format string, arguments ...any) error {
	return &LineError{Line: node.Line, Err: fmt.Errorf(format, arguments...)}
}

// decoder stores the value of one YAML node.
type decoder func(*yaml.Node) error

// fields maps the keys of a YAML mapping to their decoders.
type fields map[string]decoder

// mapping is a decoded YAML mapping. It locates errors that involve several keys.
type mapping struct {
	node   *yaml.Node
	values map[string]*yaml.Node
}

func (m mapping) hasKey(key string) bool { return m.values[key] != nil }

// rejectKey returns an error at the line of key, or of the mapping if key is absent.
func (m mapping) rejectKey(key, format string, arguments ...any) error {
	node := m.node
	if m.hasKey(key) {
		node = m.values[key]
	}
	return newLineError(node, "%s: %s", key, fmt.Sprintf(format, arguments...))
}

func (m mapping) requireKeys(keys ...string) error {
	for _, key := range keys {
		if !m.hasKey(key) {
			return m.rejectKey(key, "this key is required")
		}
	}
	return nil
}

func resolveAlias(node *yaml.Node) *yaml.Node {
	if node.Kind == yaml.AliasNode {
		return node.Alias
	}
	return node
}

// visitPairs calls visit for each key of a mapping, and gives errors the key's name and line.
func visitPairs(node *yaml.Node, visit func(key string, value *yaml.Node) error) error {
	node = resolveAlias(node)
	if node.Kind != yaml.MappingNode {
		return newLineError(node, "expected keys and values, found %q", node.Value)
	}
	seen := map[string]bool{}
	for pair := range slices.Chunk(node.Content, 2) {
		key := pair[0].Value
		if seen[key] {
			return newLineError(pair[0], "key %q occurs twice", key)
		}
		seen[key] = true
		err := visit(key, resolveAlias(pair[1]))
		if lineError := (*LineError)(nil); errors.As(err, &lineError) {
			return err
		} else if err != nil {
			return newLineError(pair[0], "%s: %w", key, err)
		}
	}
	return nil
}

func decodeMapping(node *yaml.Node, decoders fields, requiredKeys ...string) (mapping, error) {
	result := mapping{node: node, values: map[string]*yaml.Node{}}
	err := visitPairs(node, func(key string, value *yaml.Node) error {
		decode, isKnown := decoders[key]
		if !isKnown {
			return fmt.Errorf("unknown key; the keys here are %s", strings.Join(slices.Sorted(maps.Keys(decoders)), ", "))
		}
		result.values[key] = value
		return decode(value)
	})
	if err != nil {
		return result, err
	}
	return result, result.requireKeys(requiredKeys...)
}

// deferDecoding accepts a value that is decoded after the keys that it depends on.
func deferDecoding(*yaml.Node) error { return nil }

func decodeEach(decode decoder) decoder {
	return func(node *yaml.Node) error {
		if node.Tag == "!!null" {
			return nil
		}
		if node.Kind != yaml.SequenceNode {
			return newLineError(node, "expected a list, found %q", node.Value)
		}
		for _, element := range node.Content {
			if err := decode(resolveAlias(element)); err != nil {
				return err
			}
		}
		return nil
	}
}

func decodeScalar[T any](target *T, parse func(string) (T, error)) decoder {
	return func(node *yaml.Node) (err error) {
		if node.Kind != yaml.ScalarNode {
			return errors.New("expected a single value, found a list or a mapping")
		}
		*target, err = parse(node.Value)
		return err
	}
}

func decodeOptional[T any](target **T, parse func(string) (T, error)) decoder {
	return func(node *yaml.Node) error {
		*target = new(T)
		return decodeScalar(*target, parse)(node)
	}
}

func decodeList[T any](target *[]T, parse func(string) (T, error)) decoder {
	return decodeEach(func(node *yaml.Node) error {
		*target = append(*target, *new(T))
		return decodeScalar(&(*target)[len(*target)-1], parse)(node)
	})
}

// parseInRange returns a parser that accepts values from low to high.
func parseInRange[T int | uint64 | float64 | time.Duration](
	parse func(string) (T, error), kind string, low, high T,
) func(string) (T, error) {
	return func(text string) (T, error) {
		if value, err := parse(text); err == nil && value >= low && value <= high {
			return value, nil
		}
		return 0, fmt.Errorf("%q must be %s from %v to %v", text, kind, low, high)
	}
}

func parseInteger(low, high int) func(string) (int, error) {
	return parseInRange(strconv.Atoi, "an integer", low, high)
}

func parseNumber(low, high float64) func(string) (float64, error) {
	return parseInRange(func(text string) (float64, error) { return strconv.ParseFloat(text, 64) }, "a number", low, high)
}

func parseDuration(low time.Duration) func(string) (time.Duration, error) {
	return parseInRange(time.ParseDuration, "a duration with a unit", low, maxDuration)
}

func parseChoice[T ~string](choices ...T) func(string) (T, error) {
	return func(text string) (T, error) {
		if index := slices.IndexFunc(choices, func(choice T) bool { return strings.EqualFold(string(choice), text) }); index >= 0 {
			return choices[index], nil
		}
		return "", fmt.Errorf("%q must be one of %v", text, choices)
	}
}

func parseBoolean(text string) (bool, error) {
	choice, err := parseChoice("true", "false")(text)
	return choice == "true", err
}
