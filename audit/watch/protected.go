package watch

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/Eyevinn/mp4ff/mp4"
	"github.com/zeebo/xxh3"

	"lockstep/audit/record"
)

var errOutOfReach = errors.New("no region gave its init segment or its key")

// hashSamples hashes what a segment's mdat boxes hold.
func hashSamples(body []byte) uint64 {
	hash := xxh3.New()
	for len(body) >= 8 {
		size := int(binary.BigEndian.Uint32(body))
		if size < 8 || size > len(body) {
			break
		}
		if string(body[4:8]) == "mdat" {
			_, _ = hash.Write(body[8:size]) // it cannot fail
		}
		body = body[size:]
	}
	return hash.Sum64()
}

// immutable fetches an init segment or a key from any region, once.
func (w *watcher) immutable(ctx context.Context, path string) ([]byte, error) {
	if body, ok := w.inits.Load(path); ok {
		return body.([]byte), nil
	}
	for range 8 {
		e := record.Exchange{Node: w.anyPackager()}
		brief, cancel := context.WithTimeout(ctx, 3*time.Second)
		body := w.get(brief, w.others, &e, path)
		cancel()
		if e.Done() {
			w.inits.Store(path, body)
			return body, nil
		}
		if !e.Unknown() {
			return nil, errors.New(path + ": " + e.Problem)
		}
	}
	return nil, errOutOfReach
}

// playable joins a segment of an output, such as /live, to its init segment, and decrypts it as a Clear Key player would.
func (w *watcher) playable(ctx context.Context, output string, e record.Exchange, initName string, body []byte) ([]byte, error) {
	ch := w.cluster.Channels[e.Channel]
	folder := output + "/" + ch.Name + "/"
	init, err := w.immutable(ctx, folder+ch.Tracks[e.Track].Name+"/"+initName)
	if err != nil {
		return nil, err
	}
	whole := append(bytes.Clone(init), body...)
	if !ch.Protected {
		return whole, nil
	}
	file, err := mp4.DecodeFile(bytes.NewReader(whole))
	if err != nil {
		return nil, err
	}
	info, err := mp4.DecryptInit(file.Init)
	if err != nil {
		return nil, err
	}
	if len(info.TrackInfos) != 1 || info.TrackInfos[0].Sinf == nil {
		return whole, nil
	}
	key, err := w.immutable(ctx, folder+hex.EncodeToString(info.TrackInfos[0].Sinf.Schi.Tenc.DefaultKID)+".key")
	if err != nil {
		return nil, err
	}
	for _, segment := range file.Segments {
		if err := mp4.DecryptSegment(segment, info, key); err != nil {
			return nil, err
		}
	}
	var clear bytes.Buffer
	err = file.Encode(&clear)
	return clear.Bytes(), err
}

// unseal notes what a protected channel's segment decrypts to. One whose key cannot be had counts as not answered.
func (w *watcher) unseal(ctx context.Context, b *record.Body, initName string, body []byte) {
	if !w.cluster.Channels[b.Channel].Protected || b.Status != http.StatusOK || b.Slot == record.Init {
		return
	}
	clear, err := w.playable(ctx, "/live", b.Exchange, initName, body)
	if errors.Is(err, errOutOfReach) {
		b.Status, b.Took = 0, w.now()-b.Sent
	}
	if err != nil {
		b.Problem = err.Error()
		return
	}
	b.Media, b.Sealed = hashSamples(clear), sealed(body, clear)
}

// cipherBlock is the least that cbcs encrypts. A frame of silence is shorter.
const cipherBlock = 16

// sealed reports whether decrypting changed a segment's samples, or none is long enough for that.
func sealed(body, decrypted []byte) bool {
	if hashSamples(body) != hashSamples(decrypted) {
		return true
	}
	samples, err := readSamples(decrypted)
	return err == nil && !slices.ContainsFunc(samples, func(s mp4.FullSample) bool { return len(s.Data) >= cipherBlock })
}

func readSamples(playable []byte) (all []mp4.FullSample, err error) {
	file, err := mp4.DecodeFile(bytes.NewReader(playable))
	if err != nil {
		return nil, err
	}
	for _, segment := range file.Segments {
		for _, fragment := range segment.Fragments {
			samples, err := fragment.GetFullSamples(nil)
			if err != nil {
				return nil, err
			}
			all = append(all, samples...)
		}
	}
	return all, nil
}
