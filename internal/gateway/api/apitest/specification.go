package apitest

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/santhosh-tekuri/jsonschema/v6"

	"github.com/kernwick/kernwick/client"
)

// Specification checks real exchanges against the openapi.json that a gateway serves. It is safe for concurrent use.
type Specification struct {
	// operations has the pattern "METHOD PATH" for each, and no handler that does anything.
	operations *http.ServeMux
	byPattern  map[string]*operation

	mutex    sync.Mutex
	compiler *jsonschema.Compiler
}

// operation is the part of an OpenAPI operation that the checks need.
type operation struct {
	// pointer is the JSON pointer of the operation in the document.
	pointer     string
	Parameters  []parameter
	RequestBody content
	Responses   map[string]content
}

type parameter struct {
	Name, In string
	Required bool
}

type content struct {
	Content map[string]struct{ Schema json.RawMessage }
}

const (
	documentURL       = "urn:kernwick:openapi"
	jsonType          = "application/json"
	eventStreamType   = "text/event-stream"
	jsonLinesType     = "application/jsonl"
	productHeaderName = "Kernwick-"
)

// LoadSpecification reads /openapi.json from gateway.
func LoadSpecification(gateway http.Handler) (*Specification, error) {
	served := httptest.NewRecorder()
	gateway.ServeHTTP(served, httptest.NewRequest(http.MethodGet, "/openapi.json", nil))
	var document struct {
		Paths map[string]map[string]*operation
	}
	tree, err := jsonschema.UnmarshalJSON(bytes.NewReader(served.Body.Bytes()))
	s := &Specification{operations: http.NewServeMux(), byPattern: map[string]*operation{}, compiler: jsonschema.NewCompiler()}
	s.compiler.AssertFormat()
	if err := cmp.Or(err, json.Unmarshal(served.Body.Bytes(), &document), s.compiler.AddResource(documentURL, tree)); err != nil {
		return nil, fmt.Errorf("openapi.json: %w", err)
	}
	for path, byMethod := range document.Paths {
		for method, described := range byMethod {
			pattern := strings.ToUpper(method) + " " + path
			described.pointer, s.byPattern[pattern] = "/paths/"+escapePointer(path)+"/"+method, described
			s.operations.Handle(pattern, http.NotFoundHandler())
		}
	}
	return s, nil
}

func escapePointer(name string) string {
	return strings.NewReplacer("~", "~0", "/", "~1", "{", "%7B", "}", "%7D").Replace(name)
}

// CheckExchanges passes every request to gateway, and calls report for each exchange that the specification does not describe.
func (s *Specification) CheckExchanges(gateway http.Handler, report func(error)) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, pattern := s.operations.Handler(request)
		described := s.byPattern[pattern]
		if described == nil || request.Method == http.MethodHead {
			gateway.ServeHTTP(writer, request)
			return
		}
		recorded := &recordedExchange{ResponseWriter: writer, request: request, statusCode: http.StatusOK}
		if _, hasJSONBody := described.RequestBody.Content[jsonType]; hasJSONBody {
			request.Body = struct {
				io.Reader
				io.Closer
			}{io.TeeReader(request.Body, &recorded.requestBody), request.Body}
		}
		gateway.ServeHTTP(recorded, request)
		if err := errors.Join(s.checkResponse(described, recorded), s.checkRequest(described, recorded)); err != nil {
			report(fmt.Errorf("%s %.200s with status %d disagrees with openapi.json: %w", request.Method, request.URL, recorded.statusCode, err))
		}
	})
}

// recordedExchange copies what passes. A response is checked once it has ended, so the check delays no event.
type recordedExchange struct {
	http.ResponseWriter
	request           *http.Request
	statusCode        int
	requestBody, body bytes.Buffer
	hasFailedWrite    bool
}

func (r *recordedExchange) Unwrap() http.ResponseWriter { return r.ResponseWriter }

func (r *recordedExchange) WriteHeader(statusCode int) {
	r.statusCode = statusCode
	r.ResponseWriter.WriteHeader(statusCode)
}

func (r *recordedExchange) Write(data []byte) (int, error) {
	r.body.Write(data)
	count, err := r.ResponseWriter.Write(data)
	r.hasFailedWrite = r.hasFailedWrite || err != nil
	return count, err
}

func (s *Specification) checkResponse(described *operation, recorded *recordedExchange) error {
	key := strconv.Itoa(recorded.statusCode)
	if _, isListed := described.Responses[key]; !isListed && recorded.statusCode >= http.StatusBadRequest {
		key = "default"
	}
	mediaType, _, _ := mime.ParseMediaType(recorded.Header().Get("Content-Type"))
	if _, isAnyType := described.Responses[key].Content["*/*"]; isAnyType {
		return nil
	}
	media, isDeclared := described.Responses[key].Content[mediaType]
	if !isDeclared {
		return fmt.Errorf("the content type %q is not declared for that status", mediaType)
	}
	document := recorded.body.Bytes()
	switch mediaType {
	case eventStreamType:
		document = convertEvents(recorded.body.String())
	case jsonLinesType:
		if recorded.hasFailedWrite { // The client has gone, so the gateway did not finish the last line.
			document = document[:bytes.LastIndexByte(document, '\n')+1]
		}
		document = []byte("[" + strings.ReplaceAll(strings.TrimSpace(string(document)), "\n", ",") + "]")
	case jsonType, client.ProblemContentType:
	default:
		return nil
	}
	if media.Schema == nil && recorded.request.URL.Path == "/openapi.json" {
		return nil
	}
	return s.validateJSON(described.pointer+"/responses/"+key, mediaType, document)
}

// convertEvents returns the array of objects with event and data by which the specification describes a stream.
func convertEvents(stream string) []byte {
	var events []string
	for block := range strings.SplitSeq(stream, "\n\n") {
		if strings.HasPrefix(block, "id: ") {
			_, block, _ = strings.Cut(block, "\n")
		}
		if name, data, isEvent := strings.Cut(strings.TrimPrefix(block, "event: "), "\ndata: "); isEvent {
			events = append(events, fmt.Sprintf(`{"event": %q, "data": %s}`, name, data))
		}
	}
	return []byte("[" + strings.Join(events, ",") + "]")
}

// checkRequest requires that the specification allows each request that succeeds, and marks as required what a query fails without.
func (s *Specification) checkRequest(described *operation, recorded *recordedExchange) error {
	request, query := recorded.request, recorded.request.URL.Query()
	var problem client.Problem
	if recorded.statusCode == http.StatusBadRequest && request.Method == http.MethodGet && json.Unmarshal(recorded.body.Bytes(), &problem) == nil &&
		strings.HasSuffix(problem.Detail, "is required") && !slices.Contains(described.Parameters, parameter{problem.Parameter, "query", true}) {
		return fmt.Errorf("parameter %s is not declared as required", problem.Parameter)
	}
	// A cancellation may have its parameters in the body.
	if recorded.statusCode >= http.StatusMultipleChoices || query.Has("cancel") {
		return nil
	}
	for _, declared := range described.Parameters {
		if declared.In == "query" && declared.Required && !query.Has(declared.Name) {
			return fmt.Errorf("the request succeeds without the required parameter %s", declared.Name)
		}
	}
	for name := range request.Header {
		isDeclared := slices.ContainsFunc(described.Parameters, func(declared parameter) bool { return declared.Name == name })
		if strings.HasPrefix(name, productHeaderName) && !isDeclared && name != client.RouteHeader { // That one is for a proxy.
			return fmt.Errorf("header %s is not declared", name)
		}
	}
	if recorded.requestBody.Len() == 0 {
		return nil
	}
	return s.validateJSON(described.pointer+"/requestBody", jsonType, bytes.TrimPrefix(recorded.requestBody.Bytes(), []byte("\ufeff")))
}

func (s *Specification) validateJSON(pointer, mediaType string, document []byte) error {
	s.mutex.Lock()
	schema, err := s.compiler.Compile(documentURL + "#" + pointer + "/content/" + escapePointer(mediaType) + "/schema")
	s.mutex.Unlock()
	if err != nil {
		return fmt.Errorf("no schema for %s: %w", mediaType, err)
	}
	value, err := jsonschema.UnmarshalJSON(bytes.NewReader(document))
	if err == nil {
		err = schema.Validate(value)
	}
	if err != nil {
		return fmt.Errorf("%.300s: %.1000w", document, err)
	}
	return nil
}
