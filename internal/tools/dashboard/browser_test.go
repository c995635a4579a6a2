package dashboard

import (
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-rod/rod"
	"github.com/go-rod/rod/lib/launcher"
	"github.com/go-rod/rod/lib/proto"
)

const hostileText = `"'></td><img src=/injected onerror="document.title='injected'"><script>document.title='injected'</script>&amp;`

func startBrowser(t *testing.T) *rod.Browser {
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on PATH, so the dashboard is not tested in a browser")
	}
	// Chromium's sandbox does not run as root.
	process := launcher.New().Bin(path).Leakless(false).NoSandbox(os.Geteuid() == 0).Set("disable-gpu").Set("disable-quic").
		Set("disable-component-update")
	browser := rod.New().ControlURL(process.MustLaunch()).MustConnect()
	t.Cleanup(func() {
		browser.MustClose()
		process.Cleanup()
	})
	return browser.Timeout(2 * time.Minute)
}

func TestPageInBrowser(t *testing.T) {
	t.Parallel()
	browser := startBrowser(t)
	ledger := &fakeLedger{text: hostileText, studyCount: 150, endedCount: 1000, queuedCount: 2}
	server, stopServer := startServer(t, ledger, operator)
	origin, _, _ := strings.Cut(server.GetURL(), "#")
	page := browser.MustPage()
	var mutex sync.Mutex
	var problems []string
	addProblem := func(text string) {
		mutex.Lock()
		defer mutex.Unlock()
		problems = append(problems, text)
	}
	go page.EachEvent(func(event *proto.NetworkRequestWillBeSent) {
		if !strings.HasPrefix(event.Request.URL, origin) || strings.Contains(event.Request.URL, "/injected") {
			addProblem("request for " + event.Request.URL)
		}
	}, func(event *proto.RuntimeExceptionThrown) {
		addProblem(event.ExceptionDetails.Text)
	}, func(event *proto.LogEntryAdded) {
		if event.Entry.Source == proto.LogLogEntrySourceSecurity {
			addProblem(event.Entry.Text)
		}
	})()
	countElements := func(selector string) int { return len(page.MustElements(selector)) }
	// One script finds and reads the element, because a refresh may replace it at any time.
	getText := func(selector string) string {
		return page.MustEval(`(selector) => document.querySelector(selector).textContent`, selector).String()
	}

	page.MustNavigate(origin).MustElementR("#warnings p", "token is missing")
	checkEqual(t, "rows without the token", countElements("tr"), 0)

	page.MustNavigate(server.GetURL()).MustElement("#servers td")
	checkEqual(t, "URL", page.MustInfo().URL, origin)
	checkEqual(t, "study, refusal and bar counts",
		[]int{countElements("#studies tbody tr"), countElements("#refusals tbody tr"), countElements("#allowance rect")},
		[]int{200, 150, 50})
	for selector, expected := range map[string]string{
		"#studies td": hostileText + "-000", "#studies td:nth-child(2)": hostileText, "#studies .badge": "upload", "#refusals bdi": hostileText,
		"#policy option": hostileText, "#servers td:nth-child(3) span": hostileText,
		"#servers .role": "ledger in " + hostileText + ", leads 2 of 2", "#studies td:nth-child(4)": "70 of 1,000",
		"#groups td:nth-child(3)": "1" + "2 · lag 7" + "3 down", "#allowance .good": "14,000,000 patients", "#allowance td:nth-child(3)": "not reached",
		"#studies td:nth-child(5)": "0.000007", "#studies td:nth-child(6)": "0.0001", "#studies .empty": "952 more. Narrow the filter to see them.",
		"#projects tbody tr": hostileText + hostileText + "152" + "0.2" + "0.0152" + "0.1",
		"#queue tbody tr":    hostileText + "-1150" + hostileText + "1" + "0.0001" + "in 3 hours",
		"#allowance .empty":  "The open studies' grants can still charge one patient 0.0142 of an allowance. Up to 280,000 patients have less left.",
		"#overhead .active":  "● 99th percentile 80 ms", "#readiness": "Ready",
	} {
		checkEqual(t, selector, getText(selector), expected)
	}
	checkEqual(t, "injected elements", countElements("main img, main script"), 0)
	checkEqual(t, "title", page.MustInfo().Title, "Pomona")

	for _, expectedSuffix := range []string{"-009", "-000"} {
		page.MustEval(`() => document.querySelector("#studies button[value=duration_ms]").click()`)
		checkEqual(t, "first study by duration", getText("#studies td"), hostileText+expectedSuffix)
	}

	page.MustElement("#filter").MustInput("-14")
	page.MustEval(`() => document.querySelector("#studies a").click()`)
	page.MustElement("#attempts td")
	checkEqual(t, "the study's page", []string{
		getText("#study-heading h2"), getText("#study-heading bdi"), getText("#metrics figcaption"),
		getText("#metrics figure:nth-child(2) figcaption"), getText("#attempts tr:nth-child(2) bdi"),
	}, []string{hostileText + "-140", hostileText, "Loss 0.1 [0.05, 0.15]", "Calibration unknown", hostileText})
	checkEqual(t, "points of the loss", countElements("#metrics figure:first-child circle"), 10)
	checkEqual(t, "points of the unknown calibration", countElements("#metrics figure:nth-child(2) circle"), 0)
	checkEqual(t, "injected elements on the study's page", countElements("main img, main script"), 0)
	otherTab := browser.MustPage(page.MustInfo().URL)
	otherTab.MustElement("#attempts td")
	otherTab.MustClose()
	page.MustActivate().MustNavigateBack().MustElement("#studies:not([hidden])")
	checkEqual(t, "filtered rows", countElements("#studies tbody tr"), 10)
	ledger.isShardDown.Store(true)
	page.MustElementR("#warnings p", "shard 1 has no leader")
	checkEqual(t, "filtered rows after an update", countElements("#studies tbody tr"), 10)
	page.MustReload().MustElement("#servers td")
	stopServer()
	page.MustElementR(".stale #warnings p", "does not answer")

	mutex.Lock()
	checkEqual(t, "problems", problems, nil)
	mutex.Unlock()
	if _, err := page.Eval(`() => { document.body.innerHTML = "<b>markup</b>" }`); err == nil {
		t.Error("assigning markup succeeded, expected the Content-Security-Policy to block it")
	}
}

func TestPageFitsNarrowScreensAndDetectsAHang(t *testing.T) {
	t.Parallel()
	browser := startBrowser(t)
	ledger := &fakeLedger{text: "heart", studyCount: 20, queuedCount: 1}
	ledger.hasAggregator.Store(true)
	server, _ := startServer(t, ledger, operator)
	page := browser.MustPage(server.GetURL())
	for _, width := range []int{390, 1024} {
		page.MustElement("#servers td")
		page.MustSetViewport(width, 768, 1, false).MustReload().MustElement("#servers td")
		checkEqual(t, "elements that scroll sideways", page.MustEval(`() =>
			[...document.querySelectorAll("html, .content")]
				.filter((element) => element.scrollWidth > element.clientWidth)
				.map((element) => innerWidth + " " + element.parentElement?.id).join()`).String(), "")
		box := page.MustElementR("#warnings p", "Trustee north .* has failed").MustShape().Box()
		checkEqual(t, "the failed trustee is on the first screen", box.Y+box.Height < 768, true)
	}

	ledger.statusMutex.Lock()
	unlockStatus := sync.OnceFunc(ledger.statusMutex.Unlock)
	defer unlockStatus()
	page.MustElementR("#readiness", "Out of date")
	page.MustElement("#filter").MustInput("heart")
	checkEqual(t, "the page is stale after input", page.MustHas("main.stale"), true)
	unlockStatus()
	page.MustElement("main:not(.stale)")
}
