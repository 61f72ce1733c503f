package config

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"
)

const secret = "not-a-real-secret"

func TestAFeedAddressIsReadWhole(t *testing.T) {
	for text, want := range map[string]FeedAddress{
		"udp://@239.1.1.1:5000":                        {Host: "239.1.1.1", Port: 5000},
		"rtp://10.0.0.7@232.1.1.1:5000?interface=a":    {Host: "232.1.1.1", Port: 5000, Source: netip.MustParseAddr("10.0.0.7"), Interface: "a"},
		"udp://[fd00::7]@[ff3e::1]:5000/":              {Host: "ff3e::1", Port: 5000, Source: netip.MustParseAddr("fd00::7")},
		"srt://head:9000?streamid=%23a@b&latency=2000": {Mode: SRTCaller, Host: "head", Port: 9000, StreamID: "#a@b", Latency: 2 * time.Second},
		"srt://:9000?mode=listener&streamid=#!::r=a/b,m=publish&passphrase=" + secret + "#?&pbkeylen=32": {
			Mode: SRTListener, Port: 9000, StreamID: "#!::r=a/b,m=publish", Passphrase: secret + "#?", KeyLength: 32,
		},
	} {
		if got, err := ParseFeedAddress(text); got != want || err != nil {
			t.Errorf("%s: got %#v, %v", text, got, err)
		}
	}
}

func TestAMistakeInAFeedAddressIsNamedWithoutItsSecret(t *testing.T) {
	for text, want := range map[string]string{
		"srt://h:1?mode=listner":                       "caller or listener",
		"srt://h:1?pasphrase=" + secret:                `"pasphrase"`,
		"srt://h:1?Passphrase=" + secret:               `"Passphrase"`,
		"srt://h:1?passphrase=":                        "empty",
		"srt://h:1?passphrase=short":                   "10 to 79",
		"srt://h:1?passphrase=" + secret + "%":         "%25",
		"srt://h:1?mode=listener;passphrase=" + secret: "caller or listener",
		"srt://h:1#passphrase=" + secret:               FeedURLForm,
		"srt://h:1/live?passphrase=" + secret:          FeedURLForm,
		"srt://" + secret + "@h:1":                     "nothing before",
		"srt://h:1?streamid=a&streamid=b":              "twice",
		"srt://h:1?latency=2000000":                    "milliseconds",
		"srt://h:1?pbkeylen=16":                        "needs a passphrase",
		"srt://0.0.0.0:1":                              "mode=listener",
		"udp://h:1?passphrase=" + secret:               "only interface",
		"udp://head@232.1.1.1:1":                       "IP address",
		"udp://10.0.0.1:1?interface=a":                 "multicast",
	} {
		_, err := parseFeed(t, fmt.Sprintf("{input: %q, offset: 0}", text))
		if err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), secret) {
			t.Errorf("%s: got %v, want a word of %q", text, err, want)
		}
	}
}

func FuzzParseFeedAddress(f *testing.F) {
	f.Add("srt://:9000?mode=listener&streamid=#!::r=a&passphrase=" + secret)
	f.Add("udp://10.0.0.7@232.1.1.1:5000?interface=a")
	f.Fuzz(func(t *testing.T, text string) {
		a, err := ParseFeedAddress(text)
		if err != nil {
			return
		}
		if a.Port == 0 || !a.Admits(a.StreamID) || a.Excludes(a) || strings.Contains(text, "&passphrase=") && strings.Index(text, "?") < strings.Index(text, "&") && a.Passphrase == "" {
			t.Errorf("%q is read as %#v", text, a)
		}
	})
}

func TestTwoChannelsCannotHoldOneInputAtOnce(t *testing.T) {
	const listener = "srt://:5000?mode=listener"
	for _, c := range []struct {
		first, next string
		between     time.Duration // from the first one's end to the next one's start
		refusal     string
	}{
		{"udp://:5000", "udp://:5001", -time.Minute, ""},
		{"udp://:5000", "rtp://0.0.0.0:5000", -2 * time.Second, "at the same time"},
		{"udp://:5000", "udp://0.0.0.0:5000", 0, ""},
		{"udp://:5000", "udp://127.0.0.1:5000", 0, "in another way"},
		{"udp://127.0.0.2:5000", "udp://127.0.0.1:5000", -time.Minute, ""},
		{"udp://239.1.1.1:5000", "udp://239.1.1.1:5000", -time.Minute, ""},
		{"udp://:5000", listener, PortHandover - 2*time.Second, "in another way"},
		{"udp://:5000", listener, PortHandover, ""},
		{"srt://head:5000", "srt://head:5000", -time.Minute, ""},
		{listener, listener + "&streamid=b", -time.Minute, "its own streamid"},
		{listener + "&streamid=a", listener + "&streamid=#!::u=me,r=a", -time.Minute, "its own streamid"},
		{listener + "&streamid=a", listener + "&streamid=b&passphrase=" + secret, -time.Minute, ""},
		{listener + "&streamid=a", listener + "&streamid=b&latency=500", -time.Minute, "in another way"},
	} {
		end := time.Date(2026, 2, 1, 0, 0, 0, 0, time.UTC)
		_, err := parseFeed(t, fmt.Sprintf("{input: %q, offset: 0}, end: %q}\n  - {name: next, ladder: fed, start: %q, feed: {input: %q, offset: 0}",
			c.first, end.Format(time.RFC3339), end.Add(c.between).Format(time.RFC3339), c.next))
		if (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%s, and %v later %s: got %v", c.first, c.between, c.next, err)
		}
	}
}

func TestChannelsMayShareAnInputIfEachNamesItsOwnProgramme(t *testing.T) {
	for programme, allowed := range map[string]bool{", program: 2": true, ", program: 1": false, "": false} {
		next := "  - {name: next, ladder: fed, start: '2026-01-01T00:00:00Z', feed: {input: 'udp://:5000', offset: 0" + programme + "}"
		if _, err := parseFeed(t, "{input: 'udp://:5000', offset: 0, program: 1}}\n"+next); (err == nil) != allowed {
			t.Errorf("%s: got %v", next, err)
		}
	}
}
