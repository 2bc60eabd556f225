// Package deploy_test checks the files in this folder against the real server.
package deploy_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/ops/localnet"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/server"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// scrape starts a server that lists a front, and returns its metrics.
func scrape(t *testing.T) string {
	addresses, release, err := localnet.Reserve()
	if err != nil {
		t.Fatal(err)
	}
	defer release()
	config := must.Get(server.Load(must.Get(localnet.Create(t.TempDir(), localnet.Plan{Addresses: addresses})).Home(1)))
	must.Get(0, operator.AddFront(config.Home, "east", config.Path("east.front"), operator.FrontOptions{}))
	config.Logger = slog.New(slog.DiscardHandler)
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	go func() { ended <- server.Run(ctx, config); close(ended) }()
	defer func() { stop(); <-ended }()
	for {
		if resp, err := http.Get("http://" + config.Settings.Listen.Private + "/metrics"); err == nil {
			defer resp.Body.Close()
			return string(must.Get(io.ReadAll(resp.Body)))
		}
		select {
		case err := <-ended:
			t.Fatal(err)
		case <-time.After(50 * time.Millisecond):
		}
	}
}

// An alert on a series that does not exist never fires, and nobody finds out.
func TestOnlyExportedSeriesAreNamed(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the process metrics differ off Linux")
	}
	metrics := scrape(t)
	exports := func(pattern string) bool { return regexp.MustCompile("(?m)^" + pattern).MatchString(metrics) }
	series := regexp.MustCompile(`\b((?:lanternwall|process|go)_\w+)(\{[^}]*\})?`)
	label := regexp.MustCompile(`(\w+)=~?"([^"]*)"`)
	for name, text := range map[string]string{
		"alerts.yml":     string(must.Get(os.ReadFile("alerts.yml"))),
		"dashboard.json": strings.Join(dashboardQueries(), "\n"),
		"operators.md":   operatorsGuide(),
	} {
		found := series.FindAllStringSubmatch(text, -1)
		if len(found) == 0 {
			t.Errorf("%s names no series", name)
		}
		for _, s := range found {
			if !exports(s[1] + "[ {]") {
				t.Errorf("%s names %s, which the server does not export", name, s[1])
			}
			for _, l := range label.FindAllStringSubmatch(s[2], -1) {
				for value := range strings.SplitSeq(l[2], "|") {
					if l[1] != "job" && l[1] != "instance" && !exports(fmt.Sprintf(`%s\{.*\b%s="%s"`, s[1], l[1], value)) {
						t.Errorf("%s names %s{%s=%q}, which the server does not export", name, s[1], l[1], value)
					}
				}
			}
		}
	}
}

// operatorsGuide returns all pages of the guide as one text.
func operatorsGuide() string {
	text := must.Get(os.ReadFile("../docs/operators.md"))
	for _, page := range must.Get(filepath.Glob("../docs/operators/*.md")) {
		text = append(text, must.Get(os.ReadFile(page))...)
	}
	return string(text)
}

func dashboardQueries() (queries []string) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	must.Get(0, json.Unmarshal(must.Get(os.ReadFile("dashboard.json")), &dashboard))
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, strings.ReplaceAll(target.Expr, "$__rate_interval", "5m"))
		}
	}
	return queries
}

func run(t *testing.T, tool string, args ...string) string {
	t.Helper()
	if _, err := exec.LookPath(tool); err != nil {
		t.Skipf("%s is not installed", tool)
	}
	output, err := exec.Command(tool, args...).CombinedOutput()
	if err != nil {
		t.Errorf("%s: %v\n%s", tool, err, output)
	}
	return string(output)
}

func TestAlerts(t *testing.T) {
	run(t, "promtool", "check", "config", "prometheus.yml")
	run(t, "promtool", "test", "rules", "alerts_test.yml")
}

func TestDashboardQueriesParse(t *testing.T) {
	rules := "groups:\n- name: dashboard\n  rules:\n"
	for i, query := range dashboardQueries() {
		rules += fmt.Sprintf("  - {record: query%d, expr: %q}\n", i, query)
	}
	path := filepath.Join(t.TempDir(), "rules.yml")
	must.Get(0, os.WriteFile(path, []byte(rules), 0o600))
	run(t, "promtool", "check", "rules", path)
}

func TestUnit(t *testing.T) { checkUnit(t, "lanternwall.service") }

func TestFrontUnit(t *testing.T) { checkUnit(t, "lanternwall-front@.service") }

func TestDoorUnit(t *testing.T) { checkUnit(t, "lanternwall-door.service") }

func checkUnit(t *testing.T, name string) {
	// The check wants the program to exist, so the test's own stands in.
	unit := strings.Replace(string(must.Get(os.ReadFile(name))), "/usr/local/bin/lanternwall", must.Get(os.Executable()), 1)
	path := filepath.Join(t.TempDir(), name)
	must.Get(0, os.WriteFile(path, []byte(unit), 0o644))
	if output := run(t, "systemd-analyze", "verify", path); strings.Contains(output, name) {
		t.Errorf("systemd has warnings:\n%s", output)
	}
	run(t, "systemd-analyze", "security", "--offline=true", "--threshold=15", path)
}
