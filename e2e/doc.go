// Package e2e tests Kernwick as an operator uses it: an installed binary, `kernwick node`
// processes outside the checkout, and the commands of docs/start/quick-start.md, docs/integrate/senders.md and docs/operate/operations.md.
package e2e
