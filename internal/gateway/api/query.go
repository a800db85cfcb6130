package api

import (
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

const (
	// attributeParameter is the only parameter that may be repeated.
	attributeParameter = "attribute"
)

// queryReader converts query parameters, and keeps the first error.
type queryReader struct {
	values url.Values
	err    error
}

func parseQuery(rawQuery string, allowedNames []string) (queryReader, error) {
	values, err := url.ParseQuery(rawQuery)
	if err != nil {
		return queryReader{}, newProblem(http.StatusBadRequest, "query", rawQuery, "is not URL-encoded: %v", err)
	}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		switch value := values.Get(name); {
		case !slices.Contains(allowedNames, name):
			return queryReader{}, newProblem(http.StatusBadRequest, truncateValue(name), value,
				"is an unknown parameter; this request accepts [%s]", strings.Join(allowedNames, ", "))
		case len(values[name]) > 1 && name != attributeParameter:
			return queryReader{}, newProblem(http.StatusBadRequest, name, value, "is given %d times and may be given once", len(values[name]))
		}
	}
	return queryReader{values: values}, nil
}

// parseParameter returns fallback if the parameter is absent. An empty value is passed to parse.
func parseParameter[T any](query *queryReader, name string, fallback T, parse func(string) (T, error)) T {
	if !query.values.Has(name) {
		return fallback
	}
	value, err := parse(query.values.Get(name))
	if err != nil && query.err == nil {
		query.err = wrapProblem(http.StatusBadRequest, name, query.values.Get(name), err)
	}
	return value
}

// parseOptional returns nil if the parameter is absent.
func parseOptional[T any](query *queryReader, name string, parse func(string) (T, error)) *T {
	return parseParameter(query, name, nil, func(text string) (*T, error) {
		value, err := parse(text)
		return &value, err
	})
}

// requireParameters fails unless each of names has a value.
func (q *queryReader) requireParameters(names ...string) {
	for _, name := range names {
		if q.values.Get(name) == "" && q.err == nil {
			q.err = newProblem(http.StatusBadRequest, name, "", "is missing or empty, and is required")
		}
	}
}

// getText rejects an empty value, which usually comes from an unset shell
// variable, and would silently drop a precondition or a filter.
func (q *queryReader) getText(name string) string {
	if q.values.Has(name) && q.values.Get(name) == "" && q.err == nil {
		q.err = newProblem(http.StatusBadRequest, name, "", "is empty; give a value or omit the parameter")
	}
	return q.values.Get(name)
}

// getFlag returns false if the parameter is absent. Like getText, it rejects an empty value.
func (q *queryReader) getFlag(name string) bool {
	return parseParameter(q, name, false, func(text string) (bool, error) {
		value, err := strconv.ParseBool(text)
		if err != nil {
			return false, fmt.Errorf("%s %q must be true or false", name, text)
		}
		return value, nil
	})
}

// getInteger returns 0 if the parameter is absent.
func (q *queryReader) getInteger(name string, maximum int) int {
	return parseParameter(q, name, 0, func(text string) (int, error) {
		value, err := strconv.Atoi(text)
		if err != nil || value < 1 || value > maximum {
			return 0, fmt.Errorf("%s %q must be an integer from 1 to %d", name, text, maximum)
		}
		return value, nil
	})
}

func (q *queryReader) getDuration(name string, minimum, maximum time.Duration) *time.Duration {
	return parseOptional(q, name, func(text string) (time.Duration, error) {
		value, err := time.ParseDuration(text)
		if err != nil || value < minimum || value > maximum {
			return 0, fmt.Errorf("%s %q must be a duration with a unit, such as 30s or 1h, from %s to %s", name, text, minimum, maximum)
		}
		return value, nil
	})
}

func (q *queryReader) getWait() *time.Duration { return q.getDuration("wait", 0, maxWait) }

func (q *queryReader) getLevel() protocol.Level {
	return parseParameter(q, "level", protocol.LevelDelivered, protocol.ParseLevel)
}
