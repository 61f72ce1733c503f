//go:build system

package alerts

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/test/rig"
)

const (
	store    = `instance="ashford-store-1"`
	packager = `instance="north-packager-1"`
	rising   = "0+60x200"
	one      = "1x200"
	zero     = "0x200"
	gone     = "_x200"
)

// fault changes some of a healthy cluster's series, in promtool's notation, and must raise one alert.
type fault struct {
	alert   string
	changes map[string]string // by the selector of the series
}

var faults = []fault{
	{"EdgeStalled", set("lockstep_packager_stalled_channels", packager, one)},
	{"ChannelHalted", set("lockstep_store_channels_halted", store, one)},
	{"ChannelHalted", set("lockstep_packager_halted_channels", packager, one)},
	{"Gaps", set("lockstep_packager_gap_slots_total", packager, rising)},
	{"SegmentsUnavailable", set("lockstep_packager_failed_segment_requests_total", packager, rising)},
	{"ViewersRefused", set("lockstep_packager_responses_total", packager, rising)},
	{"ViewersRefused", set("lockstep_packager_refused_connections_total", packager, rising)},
	{"", map[string]string{`lockstep_packager_responses_total{code="5xx"}`: rising, `lockstep_packager_responses_total{code="2xx"}`: "0+60000x200"}},
	{"LagHigh", set("lockstep_packager_lag_seconds_bucket", `le=~"2|4|6|10|30|.Inf"`, rising)},
	{"", set("lockstep_packager_lag_seconds_bucket", "", rising)},
	{"NodeDown", map[string]string{
		"up{" + store + "}": zero, `lockstep_store_peer_up{peer="ashford-store-1"}`: zero, `lockstep_packager_store_up{site="ashford"}`: zero,
	}},
	{"Unmonitored", set("up", "", gone)},
	{"StoreNotVoting", set("lockstep_store_voting", store, zero)},
	{"StoreForgot", map[string]string{"lockstep_store_voting{" + store + "}": zero, "lockstep_store_forgot{" + store + "}": one}},
	{"SiteUnfed", set("lockstep_store_channels_unfed", store, one)},
	{"BadInput", set("lockstep_store_channels_outranked", store, one)},
	{"ProgrammeBlank", set("lockstep_store_channels_blank", store, one)},
	{"FeedTrouble", set("lockstep_store_feeds", `condition="no such stream"`, one)},
	{"", set("lockstep_store_feeds", `condition="working"`, one)},
	{"EncoderDown", set("lockstep_store_channels_without_encoder", store, one)},
	{"FeedNotReady", set("lockstep_store_feeds_unready", store, one)},
	{"InputAtRisk", set("lockstep_store_encoder_input_at_risk", store, one)},
	{"NoBackup", set("lockstep_store_channels_without_backup", store, one)},
	{"FeedDiffers", set("lockstep_store_channels_feed_differs", store, one)},
	{"OnBackup", set("lockstep_store_channels_on_backup", store, one)},
	{"BlackoutLate", set("lockstep_store_channels_blackout_late", store, one)},
	{"NoKey", set("lockstep_store_channels_without_key", store, one)},
	{"KeysNotRotated", set("lockstep_store_channels_key_extended", store, one)},
	{"KeyServerFailing", set("lockstep_store_channels_key_server_failing", store, one)},
	{"WrappingKeyWrong", set("lockstep_store_channels_wrapping_key_wrong", store, one)},
	{"WrappingKeyWrong", set("lockstep_packager_wrapping_key_wrong_channels", packager, one)},
	{"ClockDiffers", set("lockstep_store_clock_off_seconds", store, one)},
	{"ClockDiffers", set("lockstep_control_clock_step_seconds", store, one)},
	{"LinkDown", set("lockstep_store_peer_up", store, zero)},
	{"LinkDown", set("lockstep_packager_store_up", packager, zero)},
	{"CopiesUnrepaired", set("lockstep_store_unrepaired_copies", store, one)},
	{"UploadsRefused", set("lockstep_store_refusals_total", `cause="init"`, rising)},
	{"BandwidthExceeded", set("lockstep_packager_oversized_segments_total", packager, rising)},
	{"DiskFailing", set("lockstep_store_disk_refusing", store, one)},
	{"DiskFailing", set("lockstep_store_write_failures_total", store, rising)},
	{"DiskFilling", set("lockstep_store_disk_filling", store, one)},
	{"DiskSlow", set("lockstep_store_votes_sync_seconds_bucket", `le=~"1.024|4.096|.Inf"`, rising)},
	{"Corruption", set("lockstep_store_corrupt_copies_total", store, rising)},
	{"Corruption", set("lockstep_packager_corrupt_fetches_total", packager, rising)},
	{"Corruption", set("lockstep_archive_damaged_reads_total", packager, rising)},
	{"DeletesFailing", set("lockstep_store_failed_deletes_total", store, rising)},
	{"DeletesFailing", set("lockstep_archive_failed_deletes_total", packager, rising)},
	{"DeletesFailing", set("lockstep_archive_frees_nothing", packager, one)},
	{"ArchiveBehind", set("lockstep_archive_failing_channels", packager, one)},
	{"ArchiveBehind", set("lockstep_archive_waiting_seconds", packager, rising)},
	{"ArchiveUnclaimed", set("lockstep_archive_unclaimed", packager, one)},
	{"ArchivesDisagree", set("lockstep_archive_disagreeing_channels", packager, one)},
	{"ArchiveIncomplete", set("lockstep_archive_holed_channels", packager, one)},
	{"ArchiveIncomplete", set("lockstep_archive_filling_channels", packager, one)},
	{"RetentionShortened", set("lockstep_archive_retention_pending", packager, one)},
	{"ExpiryWaits", set("lockstep_archive_expiry_waits", packager, one)},
	{"ExpiryWaits", set("lockstep_archive_deleting_suspended", packager, one)},
	{"DiskAwaitsArchives", set("lockstep_store_channels_unarchived", store, one)},
	{"Corruption", set("lockstep_store_suspect_copies", store, one)},
	{"ConfigRefused", set("lockstep_config_refused", store, one)},
	{"ConfigRefused", set("lockstep_config_refused", packager, one)},
	{"ConfigBehind", set("lockstep_config_confirmed", packager, zero)},
	{"ConfigMismatch", set("lockstep_store_channels_mismatched", store, one)},
	{"ConfigMismatch", set("lockstep_packager_mismatched_channels", packager, one)},
	{"ControlNoQuorum", set("lockstep_control_quorum", "", "0x200")},
	{"ControlMember", set("lockstep_control_member_troubled", store, one)},
	{"NoRoomToMend", set("lockstep_control_unmended_channels", store, one)},
	{"SlowNode", set("lockstep_control_slow_node_stalled_ratio", store, one)},
	{"ControlFork", set("lockstep_control_forks", store, one)},
	{"ClockSkew", set("lockstep_store_source_offset_max_seconds", store, "45x200")},
	{"ViewerCertificateExpiring", set("lockstep_packager_viewer_certificate_expiry_timestamp_seconds", packager, "500000x200")},
	{"CallerCertificateExpiring", set("lockstep_control_caller_certificate_expiry_timestamp_seconds", store, "2000000x200")},
	{"CertificateExpiring", set("lockstep_certificate_expiry_timestamp_seconds", store, "2000000x200")},
	{"", nil},
}

func set(metric, matchers, values string) map[string]string {
	return map[string]string{metric + "{" + matchers + "}": values}
}

var (
	alertName  = regexp.MustCompile(`alert: Lockstep(\w+)`)
	metricName = regexp.MustCompile(`lockstep_\w+`)
)

// TestEachRuleFires gives promtool a real cluster's series, held still but for one fault at a time.
func TestEachRuleFires(t *testing.T) {
	t.Parallel()
	rules := read(t, shipped(t, "alerts.yml"))
	c := rig.Start(t, rig.Options{})
	p := startPrometheus(t, c)
	p.await()
	used := `{__name__=~"up|` + strings.Join(metricName.FindAllString(rules, -1), "|") + `"}`
	healthy, err := p.query(used)
	rig.Must(t, err)

	var tests []any
	for _, f := range faults {
		values := map[string]string{}
		for _, sample := range healthy {
			values[sample.Metric.String()] = sample.Value.String() + "x200"
		}
		for selector, changed := range f.changes {
			matches, err := p.query(selector)
			if err != nil || len(matches) == 0 {
				t.Fatalf("no node exports %s (%v)", selector, err)
			}
			for _, sample := range matches {
				values[sample.Metric.String()] = changed
			}
		}
		tests = append(tests, unitTest(f, values))
	}
	file, err := json.Marshal(map[string]any{"rule_files": []string{shipped(t, "alerts.yml")}, "tests": tests})
	rig.Must(t, err)
	path := filepath.Join(t.TempDir(), "tests.yml")
	rig.Must(t, os.WriteFile(path, file, 0o600))
	if output, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", path).CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}

func unitTest(f fault, values map[string]string) map[string]any {
	var series, want []map[string]any
	for name, v := range values {
		series = append(series, map[string]any{"series": name, "values": v})
	}
	if f.alert != "" {
		want = append(want, map[string]any{"labels": fmt.Sprintf(`{alertname="Lockstep%s"}`, f.alert), "value": 1})
	}
	return map[string]any{
		"name": fmt.Sprint(f.changes), "interval": "30s", "input_series": series,
		"promql_expr_test": []any{map[string]any{
			"expr": `group by (alertname) (ALERTS{alertstate="firing"})`, "eval_time": (40 * time.Minute).String(), "exp_samples": want,
		}},
	}
}

func TestEachRuleHasATestAndARunbook(t *testing.T) {
	rules, runbook := read(t, shipped(t, "alerts.yml")), read(t, filepath.Join(rig.Root(t), "docs", "runbook.md"))
	for _, match := range alertName.FindAllStringSubmatch(rules, -1) {
		if !strings.Contains(runbook, "### Lockstep"+match[1]+"\n") {
			t.Errorf("the runbook has no section for %s", match[1])
		}
		if !slices.ContainsFunc(faults, func(f fault) bool { return f.alert == match[1] }) {
			t.Errorf("no fault raises %s", match[1])
		}
	}
	// TestRealFaultsRaiseTheirAlerts shows what the annotation `channels` reads.
	for _, metric := range metricName.FindAllString(regexp.MustCompile(`(?m)^ +channels: .*`).ReplaceAllString(rules, ""), -1) {
		if !strings.Contains(fmt.Sprint(faults), metric+"{") {
			t.Errorf("no fault changes %s, so nothing shows that a node exports it", metric)
		}
	}
}
