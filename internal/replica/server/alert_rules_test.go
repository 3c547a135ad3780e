package server

import (
	"os"
	"regexp"
	"strings"
	"testing"
	"time"
)

func TestAlertRulesCoverTheArchiveAndTheDefaultScrapeInterval(t *testing.T) {
	const minRange = 4 * time.Minute
	rules, err := os.ReadFile("../../../deploy/alerts.yml")
	if err != nil {
		t.Fatal(err)
	}
	if !strings.Contains(string(rules), "tessera_archive_free_bytes <") {
		t.Error("no rule has a threshold for tessera_archive_free_bytes")
	}
	for _, match := range regexp.MustCompile(`\[(\d+[sm])\]`).FindAllStringSubmatch(string(rules), -1) {
		if duration, _ := time.ParseDuration(match[1]); duration < minRange {
			t.Errorf("a range is %s, expected at least %s, which is four default scrape intervals", match[1], minRange)
		}
	}
}
