package storenode

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"lockstep/internal/protocol/wire"
	"lockstep/internal/store"
	"lockstep/internal/store/policy"
	"lockstep/internal/transport/pki"
	"lockstep/internal/transport/stripe"
)

const (

	// A relayed read also takes this store's lane at its peer, which repairs need. Charging it several
	// times over leaves most of that lane free.
	relayCharge = 4
)

// serveRelay passes on a peer's answer to /copies, for a packager that cannot reach that peer. It
// keeps nothing and checks nothing: the packager knows the digest.
func (n *node) serveRelay(w http.ResponseWriter, r *http.Request) {
	ch, track, badTrack := n.lineup.Load().trackOf(r)
	peer, known := n.lineup.Load().stores[r.PathValue("store")]
	tfdt, badName := strconv.ParseUint(strings.TrimSuffix(r.PathValue("name"), ".m4s"), 10, 53)
	size, badSize := strconv.ParseUint(r.URL.Query().Get("size"), 10, 32)
	if !known || errors.Join(badTrack, badName, badSize) != nil {
		fail(w, r, refuse(http.StatusBadRequest, "expected /relay/{store}/copies/{channel}/{track}/{tfdt}.m4s?size={bytes}, with configured names"))
		return
	}
	if slot, named := ch.Tracks[track].Grid.SlotNamed(int64(tfdt)); named {
		if err := n.withheld(r, store.Ref{Channel: ch.Channel, Slot: slot}); err != nil {
			fail(w, r, err)
			return
		}
	}
	ctx, cancel := context.WithTimeout(r.Context(), policy.ReplyTimeout)
	defer cancel()
	memory, amount := n.reads.memoryFor(pki.Peer(r).Name+" relayed", wire.PriorityOf(r), relayCharge*int64(size))
	if err := memory.enter(ctx, amount); err != nil {
		fail(w, r, err)
		return
	}
	defer memory.leave(amount)
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(policy.ReplyTimeout))
	path := "/copies/" + ch.Name + "/" + ch.Tracks[track].Name + "/" + strconv.FormatUint(tfdt, 10) + ".m4s"
	to := &url.URL{Scheme: "https", Host: peer.Address, Path: path, RawQuery: r.URL.RawQuery}
	request := &http.Request{Method: r.Method, URL: to, Header: r.Header}
	response, err := stripe.Transport{RoundTripper: n.creds.Client(peer.Name).Transport}.RoundTrip(request.WithContext(ctx))
	if err != nil {
		fail(w, r, refusal{http.StatusBadGateway, err})
		return
	}
	defer response.Body.Close()
	pass := func(w io.Writer) error {
		_, err := io.Copy(w, response.Body)
		return err
	}
	if response.StatusCode != http.StatusOK {
		w.WriteHeader(response.StatusCode)
		_ = pass(w) // the status says enough
		return
	}
	if response.ContentLength >= 0 { // a striped answer states none
		size = uint64(response.ContentLength)
	}
	n.sendMedia(w, r, ch.Tracks[track].Kind, int(size), pass)
}
