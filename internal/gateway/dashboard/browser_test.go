package dashboard_test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	cdpbrowser "github.com/chromedp/cdproto/browser"
	"github.com/chromedp/chromedp"

	"github.com/kernwick/kernwick/internal/base/testcheck"
	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
)

var screenshotDirectory = flag.String("screenshots", "", "`directory` in which to save screenshots")

// browser is one tab of a headless Chromium.
type browser struct {
	*testing.T
	ctx context.Context
}

var requireSuccess = testcheck.RequireNoError

func startBrowser(t *testing.T, extraOptions ...chromedp.ExecAllocatorOption) *browser {
	testtier.SkipUnlessFull(t)
	path, err := exec.LookPath("chromium")
	if err != nil && os.Getenv("CI") == "true" {
		t.Fatalf("CI requires chromium: %v", err)
	} else if err != nil {
		t.Skipf("install chromium to test the dashboard: %v", err)
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.DisableGPU, chromedp.IgnoreCertErrors,
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox)
	}
	allocator, stopAllocator := chromedp.NewExecAllocator(context.Background(), append(options, extraOptions...)...)
	t.Cleanup(stopAllocator)
	ctx, closeTab := chromedp.NewContext(allocator)
	t.Cleanup(closeTab)
	requireSuccess(t, chromedp.Do(ctx, chromedp.EmulateViewport(1280, 600)))
	return &browser{t, ctx}
}

func (b *browser) runActions(steps ...chromedp.Action[chromedp.Void]) {
	b.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, apitest.Timeout)
	defer cancel()
	requireSuccess(b.T, chromedp.Do(ctx, steps...))
}

func evaluateExpression[T any](b *browser, expression string) T {
	b.Helper()
	value, err := chromedp.Run(b.ctx, chromedp.Evaluate[T](expression))
	requireSuccess(b.T, err)
	return value
}

// openPage also records every script error and policy violation, and fails the test at its end if there is one.
func (b *browser) openPage(url string) {
	b.Helper()
	b.runActions(chromedp.Navigate(url), chromedp.Evaluate[chromedp.Void](`
		window.errors = [];
		for (const type of ["error", "unhandledrejection", "securitypolicyviolation"]) {
			addEventListener(type, (event) => errors.push(String(event.message ?? event.reason ?? event.violatedDirective)));
		}`))
	b.Cleanup(func() {
		if errors := evaluateExpression[[]string](b, "errors"); len(errors) > 0 {
			b.Errorf("page errors: %q", errors)
		}
		if b.Failed() {
			b.Logf("page text: %.2000q", evaluateExpression[string](b, "document.body.innerText"))
		}
	})
}

func (b *browser) signIn(token string) {
	b.Helper()
	b.runActions(chromedp.WaitVisible("#token"), chromedp.SetValue("#token", token), chromedp.Click("#sign-in button"))
}

func (b *browser) waitUntil(expression string) {
	b.Helper()
	apitest.WaitUntil(b.T, expression, func() bool { return evaluateExpression[bool](b, "Boolean("+expression+")") })
}

// waitForText waits until the element that selector matches shows text.
func (b *browser) waitForText(selector, text string) {
	b.Helper()
	b.waitUntil(fmt.Sprintf("document.querySelector(%q)?.checkVisibility() && document.querySelector(%[1]q).innerText.includes(%q)", selector, text))
}

func (b *browser) waitForCount(selector string, expected int) {
	b.Helper()
	b.waitUntil(fmt.Sprintf("document.querySelectorAll(%q).length === %d", selector, expected))
}

func (b *browser) waitForVerdict(verdict string) {
	b.Helper()
	b.waitUntil(fmt.Sprintf("document.querySelector('#clearance[data-verdict=%s]')?.checkVisibility()", verdict))
}

func (b *browser) saveScreenshot(name string) {
	b.Helper()
	if *screenshotDirectory != "" {
		image, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
		requireSuccess(b.T, err)
		requireSuccess(b.T, os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), image, 0o644))
	}
}

func (b *browser) setWindowState(state cdpbrowser.WindowState) {
	b.Helper()
	window, err := chromedp.Call(b.ctx, cdpbrowser.GetWindowForTarget, cdpbrowser.GetWindowForTargetParams{})
	requireSuccess(b.T, err)
	_, err = chromedp.Call(b.ctx, cdpbrowser.SetWindowBounds,
		cdpbrowser.SetWindowBoundsParams{WindowID: window.WindowID, Bounds: &cdpbrowser.Bounds{WindowState: state}})
	requireSuccess(b.T, err)
}
