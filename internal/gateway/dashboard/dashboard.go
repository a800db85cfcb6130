// Package dashboard embeds the operator's web page. The page is static and
// public; its data comes from the HTTP API, with the token that the operator enters.
package dashboard

import (
	"embed"
	"io/fs"
	"net/http"
)

// Path is the URL path of the page, and the prefix of its other files.
const Path = "/dashboard/"

// contentSecurityPolicy permits only the gateway's own files and API. Trusted Types make
// every assignment of a string to an HTML sink an error, so users' text cannot become markup.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed static
var embedded embed.FS

// Register serves the page under Path, and redirects / to it.
func Register(mux *http.ServeMux) {
	files, err := fs.Sub(embedded, "static")
	if err != nil {
		panic(err)
	}
	server := http.StripPrefix(Path, http.FileServerFS(files))
	mux.Handle("GET /{$}", http.RedirectHandler(Path, http.StatusFound))
	mux.HandleFunc("GET "+Path, func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header.Set("Content-Security-Policy", contentSecurityPolicy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cache-Control", "no-store")
		server.ServeHTTP(writer, request)
	})
}
