// Package console_test drives the web console of real node processes with Chromium.
package console_test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/cdproto/browser"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
)

var screenshotDirectory = flag.String("screenshots", "", "existing `directory` for a screenshot of each page")

// browserTimeZone has an offset, so that a confusion of local time and UTC fails the tests.
const browserTimeZone = "Europe/Stockholm"

// page is the only tab of a browser that closes when the test ends.
type page struct {
	t                 *testing.T
	ctx               context.Context
	downloadDirectory string
}

func openPage(t *testing.T, url string, extraOptions ...chromedp.ExecAllocatorOption) *page {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(clustertest.RequireProgram(t, "chromium")), chromedp.DisableGPU,
		chromedp.Flag("no-sandbox", os.Geteuid() == 0), chromedp.Env("TZ="+browserTimeZone), chromedp.StartTimeout(clustertest.Timeout),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
	for _, name := range []string{"no-proxy-server", "disable-quic", "disable-background-networking", "disable-component-update", "disable-sync"} {
		options = append(options, chromedp.Flag(name, true))
	}
	downloadDirectory := t.TempDir()
	ctx, cancelTimeout := context.WithTimeout(context.Background(), 3*clustertest.Timeout)
	t.Cleanup(cancelTimeout)
	ctx, stopBrowser := chromedp.NewExecAllocator(ctx, append(options, extraOptions...)...)
	t.Cleanup(stopBrowser)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)

	opened := &page{t, ctx, downloadDirectory}
	opened.runActions(chromedp.EmulateViewport(1280, 800), chromedp.Navigate(url))
	_, err := chromedp.CallBrowser(ctx, browser.SetDownloadBehavior, browser.SetDownloadBehaviorParams{Behavior: "allow", DownloadPath: downloadDirectory})
	require.NoError(t, err)
	evaluateScript[bool](opened, `window.failures = [];
		for (const type of ["error", "unhandledrejection", "securitypolicyviolation"]) {
			addEventListener(type, (event) => failures.push(type + ": " + (event.message ?? event.reason ?? event.violatedDirective)));
		}
		addEventListener("hashchange", () => window.loadedRoute = location.hash);
		true`)
	return opened
}

func (page *page) runActions(actions ...chromedp.Action[chromedp.Void]) {
	page.t.Helper()
	require.NoError(page.t, chromedp.Do(page.ctx, actions...))
}

func evaluateScript[T any](page *page, script string) T {
	page.t.Helper()
	result, err := chromedp.Run(page.ctx, chromedp.Evaluate[T](script))
	require.NoError(page.t, err)
	return result
}

func (page *page) getText() string { return evaluateScript[string](page, "document.body.innerText") }

// waitForText waits until the page shows all of expected.
func (page *page) waitForText(expected ...string) {
	page.t.Helper()
	clustertest.WaitUntil(page.t, func() error {
		actual := page.getText()
		for _, text := range expected {
			if !strings.Contains(actual, text) {
				return fmt.Errorf("expected text %q, actual page:\n%s", text, actual)
			}
		}
		return nil
	})
}

// waitUntilLoaded waits until the page has rendered the route in its address.
func (page *page) waitUntilLoaded() {
	page.t.Helper()
	clustertest.WaitUntil(page.t, func() error {
		if !evaluateScript[bool](page, `window.loadedRoute === location.hash && document.querySelector("main").ariaBusy === "false"`) {
			return fmt.Errorf("the page is still loading:\n%s", page.getText())
		}
		return nil
	})
}

func (page *page) openRoute(route string) {
	page.t.Helper()
	evaluateScript[string](page, fmt.Sprintf("location.hash = %q", route))
	page.waitUntilLoaded()
}

// clickLabel clicks the first link or button with exactly this text.
func (page *page) clickLabel(label string) {
	page.t.Helper()
	page.waitForText(label)
	page.runActions(chromedp.Click(chromedp.JSPath(fmt.Sprintf(`[...document.querySelectorAll("a, button")].find((element) => element.textContent === %q)`, label))))
}

func (page *page) setControl(name, value string) {
	page.t.Helper()
	encoded, err := json.Marshal(value)
	require.NoError(page.t, err)
	actual := evaluateScript[string](page, fmt.Sprintf(`{
		const control = document.querySelector("[name=%s]");
		control.value = %s;
		control.dispatchEvent(new Event("change", { bubbles: true }));
		control.value;
	}`, name, encoded))
	require.NotEmpty(page.t, actual, "control %s rejected value %q", name, value)
}

func (page *page) submitToken(token string) {
	page.t.Helper()
	page.waitForText("Access token")
	page.runActions(chromedp.SendKeys(chromedp.CSS("[name=token]"), token))
	page.clickLabel("Sign in")
}

// downloadFile clicks label and returns the path of the download that matches pattern.
func (page *page) downloadFile(label, pattern string) string {
	page.t.Helper()
	page.clickLabel(label)
	var paths []string
	clustertest.WaitUntil(page.t, func() (err error) {
		if paths, err = filepath.Glob(filepath.Join(page.downloadDirectory, pattern)); len(paths) == 0 {
			if strings.Contains(page.getText(), "try again later") { // On a loaded machine, a quorum can take longer than a request waits.
				page.clickLabel(label)
			}
			return fmt.Errorf("no download matches %s; actual page:\n%s", pattern, page.getText())
		}
		return err
	})
	return paths[0]
}

// requireNoMarkup fails if markupText has produced an element, or after any script error or CSP violation.
func (page *page) requireNoMarkup() {
	page.t.Helper()
	require.Zero(page.t, evaluateScript[int](page, `document.querySelectorAll(".injected").length`))
	require.Empty(page.t, evaluateScript[[]string](page, "window.failures ?? []"))
}

func (page *page) saveScreenshot(name string) {
	if *screenshotDirectory != "" {
		content, err := chromedp.Run(page.ctx, chromedp.FullScreenshot(100))
		require.NoError(page.t, err)
		require.NoError(page.t, os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), content, 0o666))
	}
}
