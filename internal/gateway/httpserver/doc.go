// Package httpserver has the connections of a gateway's API: the listener, TLS, timeouts and the limit on file descriptors.
// It knows no route and no token.
//
// Invariants:
//
//   - Without a certificate it serves only a loopback address.
//   - Connections use at most three quarters of the process's file descriptors, so that storage can always open its files.
//   - An authorized connection with a request in progress is never closed for a new one.
//   - A certificate stays in use until its files hold a usable replacement.
package httpserver
