package config

import "testing"

func TestAnInheritedAddressLosesOnlyWhatNoEncoderWouldObey(t *testing.T) {
	for was, want := range map[string]string{
		"udp://239.1.1.1:5000?fifo_size=1000000&interface=eth1&overrun_nonfatal=1":              "udp://239.1.1.1:5000?interface=eth1",
		"udp://10.0.0.1:5000/feed?interface=eth1":                                               "udp://10.0.0.1:5000",
		"srt://:9000?pbkeylen=32&rcvbuf=100&mode=listener&passphrase=0123456789&latency=200000": "srt://:9000?mode=listener&passphrase=0123456789&pbkeylen=32",
		"srt://:9000?mode=listener&tlpktdrop=0&streamid=#!::r=a&passphrase=0123456789":          "srt://:9000?mode=listener&streamid=#!::r=a&passphrase=0123456789",
		"srt://:9000?mode=listener&passphrase=short":                                            "srt://:9000?mode=listener&passphrase=short",
		"srt://a:9000?latency=200":                                                              "srt://a:9000?latency=200",
	} {
		if got := mendFeedAddress(was); got != want {
			t.Errorf("%s became %s, want %s", was, got, want)
		}
	}
}

func FuzzMendFeedAddress(f *testing.F) {
	f.Add("srt://user@:9000/x?rcvbuf=1&mode=listener&passphrase=0123456789#end")
	f.Fuzz(func(t *testing.T, text string) {
		mended := mendFeedAddress(text)
		if _, err := ParseFeedAddress(text); err == nil && mended != text {
			t.Errorf("%q is valid, and became %q", text, mended)
		}
	})
}
