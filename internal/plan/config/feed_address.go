package config

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
)

// FeedURLForm says what ParseFeedAddress accepts.
const FeedURLForm = "udp://HOST:PORT, rtp://HOST:PORT or srt://HOST:PORT"

// FeedMode is how an encoder gets a feed.
type FeedMode uint8

// The modes.
const (
	UDP FeedMode = iota // with RTP or without
	SRTCaller
	SRTListener
	Pushed // a gateway takes it from the venue
)

// FeedAddress is where an encoder gets a feed. Equal addresses bring the same feed.
type FeedAddress struct {
	Mode FeedMode
	Host string
	Port uint16

	Source    netip.Addr // UDP: the one sender that counts, if it is valid
	Interface string     // UDP: where to join a multicast group

	StreamID   string
	Passphrase string
	KeyLength  int           // in bytes; 0 for SRT's default
	Latency    time.Duration // 0 for SRT's default
}

// Limits that SRT's handshake sets.
const (
	minPassphrase, maxPassphrase = 10, 79
	maxStreamID                  = 512
	maxLatencyMS                 = 65535
)

var (
	udpKeys = []string{"interface"}
	srtKeys = []string{"mode", "streamid", "passphrase", "pbkeylen", "latency"}
)

// ParseFeedAddress reads an address such as udp://10.0.0.1@232.1.1.1:5000 or srt://:9000?mode=listener&streamid=#!::r=studio.
// It is no URL: "#" is an ordinary character, since SRT's own form of a stream id starts with one. Whatever it does not
// understand is an error, because a key that was dropped could be the passphrase. No error shows a value of the query.
func ParseFeedAddress(text string) (FeedAddress, error) {
	var a FeedAddress
	scheme, rest, _ := strings.Cut(text, "://")
	place, query, _ := strings.Cut(rest, "?")
	source, hostPort, hasSource := strings.Cut(strings.TrimSuffix(place, "/"), "@")
	if !hasSource {
		source, hostPort = "", source
	}
	host, portText, _ := net.SplitHostPort(hostPort)
	port, err := strconv.ParseUint(portText, 10, 16)
	scheme = strings.ToLower(scheme)
	if err != nil || port == 0 || !slices.Contains([]string{"udp", "rtp", "srt"}, scheme) {
		return a, errors.New("a feed's address is " + FeedURLForm)
	}
	a.Host, a.Port = host, uint16(port)
	if scheme == "srt" {
		err = a.readSRT(source, query)
	} else {
		err = a.readUDP(source, query)
	}
	return a, err
}

func (a *FeedAddress) readUDP(source, query string) error {
	options, err := readOptions(query, udpKeys)
	if err != nil {
		return err
	}
	a.Interface = options["interface"]
	if source != "" {
		if a.Source, err = netip.ParseAddr(strings.Trim(source, "[]")); err != nil {
			return errors.New("what comes before @ must be the sender's IP address")
		}
	}
	group, _ := netip.ParseAddr(a.Host)
	switch {
	case a.Interface != "" && group.IsValid() && !group.IsMulticast():
		return errors.New("interface is only for a multicast group")
	case a.Source.IsValid() && group.IsMulticast() && a.Source.Is4() != group.Is4():
		return errors.New("the source and the group must both be IPv4, or both IPv6")
	}
	return nil
}

func (a *FeedAddress) readSRT(source, query string) error {
	options, err := readOptions(query, srtKeys)
	if err != nil {
		return err
	}
	a.Mode, a.StreamID, a.Passphrase = SRTCaller, options["streamid"], options["passphrase"]
	mode, keyLength := options["mode"], options["pbkeylen"]
	if mode == "listener" {
		a.Mode = SRTListener
	}
	a.KeyLength, _ = strconv.Atoi(keyLength)
	latency, _ := strconv.ParseUint(options["latency"], 10, 32)
	a.Latency = time.Duration(latency) * time.Millisecond
	switch {
	case source != "":
		return errors.New("an SRT address has nothing before its host")
	case mode != "" && mode != "caller" && mode != "listener":
		return errors.New("mode must be caller or listener")
	case a.Mode == SRTCaller && a.onEveryAddress():
		return errors.New("it names no sender to call; to wait for one, add mode=listener")
	case len(a.StreamID) > maxStreamID:
		return fmt.Errorf("streamid has at most %d bytes", maxStreamID)
	case a.Passphrase != "" && (len(a.Passphrase) < minPassphrase || len(a.Passphrase) > maxPassphrase):
		return fmt.Errorf("passphrase must have %d to %d bytes", minPassphrase, maxPassphrase)
	case keyLength != "" && (a.Passphrase == "" || !slices.Contains([]int{16, 24, 32}, a.KeyLength)):
		return errors.New("pbkeylen must be 16, 24 or 32, and needs a passphrase")
	case options["latency"] != "" && (latency == 0 || latency > maxLatencyMS):
		return fmt.Errorf("latency is in milliseconds, from 1 to %d; ffmpeg's is in microseconds", maxLatencyMS)
	}
	return nil
}

func readOptions(query string, keys []string) (map[string]string, error) {
	options := map[string]string{}
	for pair := range strings.SplitSeq(query, "&") {
		key, escaped, _ := strings.Cut(pair, "=")
		value, err := url.QueryUnescape(escaped)
		switch {
		case pair == "":
			continue
		case !slices.Contains(keys, key):
			return nil, fmt.Errorf("unknown key %.20q in the address, which takes only %s", key, strings.Join(keys, ", "))
		case err != nil:
			return nil, fmt.Errorf("in %s, write %% as %%25", key)
		case value == "":
			return nil, fmt.Errorf("%s is empty", key)
		case options[key] != "":
			return nil, fmt.Errorf("%s is given twice", key)
		}
		options[key] = value
	}
	return options, nil
}

// HostPort returns what to dial, or to listen on.
func (a FeedAddress) HostPort() string { return net.JoinHostPort(a.Host, strconv.Itoa(int(a.Port))) }

// String leaves out the passphrase and the stream id, which may be a secret too.
func (a FeedAddress) String() string {
	switch a.Mode {
	case UDP:
		return "udp://" + a.HostPort()
	case Pushed:
		return "the push address"
	}
	return "srt://" + a.HostPort()
}

// listens reports whether the encoder takes a port of its host for the address.
func (a FeedAddress) listens() bool { return a.Mode == UDP || a.Mode == SRTListener }

func (a FeedAddress) onEveryAddress() bool {
	return a.Host == "" || net.ParseIP(a.Host).IsUnspecified()
}

func (a FeedAddress) isMulticast() bool { return net.ParseIP(a.Host).IsMulticast() }

// Socket returns the address without what tells the senders of one SRT listener apart.
// The feeds of addresses with equal sockets come through one.
func (a FeedAddress) Socket() FeedAddress {
	if a.Mode == SRTListener {
		a.StreamID, a.Passphrase, a.KeyLength = "", "", 0
	}
	if a.onEveryAddress() {
		a.Host = ""
	}
	return a
}

// Excludes reports whether one host cannot receive at both addresses at once, because they need two sockets on one port.
func (a FeedAddress) Excludes(b FeedAddress) bool {
	switch {
	case a.Port != b.Port || a.Socket() == b.Socket() || !a.listens() || !b.listens():
		return false
	case a.isMulticast() && b.isMulticast():
		return false
	}
	return a.Host == b.Host || a.onEveryAddress() || b.onEveryAddress()
}

// Admits reports whether a listener at this address takes a caller with that stream id: one that has every key of the
// address's own, with the same value. So "studio" and "#!::r=studio" both admit "#!::r=studio,m=publish".
// An address with no stream id admits any.
func (a FeedAddress) Admits(streamID string) bool {
	theirs := streamKeys(streamID)
	for key, value := range streamKeys(a.StreamID) {
		if theirs[key] != value {
			return false
		}
	}
	return true
}

// toldApart reports whether no caller is admitted at both addresses.
func (a FeedAddress) toldApart(b FeedAddress) bool {
	theirs := streamKeys(b.StreamID)
	for key, value := range streamKeys(a.StreamID) {
		if other, has := theirs[key]; has && other != value {
			return true
		}
	}
	return false
}

// ResourceOf returns what a stream id names, whether that is all of it or its key "r".
func ResourceOf(streamID string) string { return streamKeys(streamID)["r"] }

// streamKeys reads a stream id in the form of SRT's access control guidelines. Any other names a resource.
func streamKeys(id string) map[string]string {
	if id == "" {
		return nil
	}
	pairs, standard := strings.CutPrefix(id, "#!::")
	if !standard {
		return map[string]string{"r": id}
	}
	keys := map[string]string{}
	for pair := range strings.SplitSeq(pairs, ",") {
		key, value, _ := strings.Cut(pair, "=")
		keys[key] = value
	}
	return keys
}
