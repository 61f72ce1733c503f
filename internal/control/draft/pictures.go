package draft

import (
	"slices"
	"strings"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// MaxPicturesBytes bounds the keys of all the channels that have a slate_picture, so that an export can still be read as a cluster file.
const MaxPicturesBytes = config.MaxFileBytes * 3 / 4

func (d *Draft) checkPicturesFit(edits []*edit) error {
	weight := func(keys document.Document) int {
		if hasPicture(keys) {
			return len(keys)
		}
		return 0
	}
	grows := func(e *edit) bool {
		return e.is != nil && e.is.SlatePicture != "" && (e.was == nil || len(e.is.SlatePicture) > len(e.was.SlatePicture))
	}
	if !slices.ContainsFunc(edits, grows) {
		return nil
	}
	total := 0
	for _, record := range d.state.Channels("", MaxRecords) {
		total += weight(record.Keys)
	}
	for _, e := range edits {
		total += weight(e.next.Keys) - weight(e.before().Keys)
	}
	if total > MaxPicturesBytes {
		return refuse(Mistake, "all channels' slate_picture may have %d MiB together: take it from channels that have ended, or use a plainer picture", MaxPicturesBytes>>20)
	}
	return nil
}

const (
	pictureKey = "slate_picture"
	// digestMark begins what stands for a picture in the history and in kept answers. No picture has a colon.
	digestMark = "digest:"
)

func hasPicture(keys document.Document) bool {
	return strings.Contains(string(keys), `"`+pictureKey+`"`)
}

// AbridgePicture puts a digest in the place of the picture among a channel's keys, so that the log keeps that only in the record.
// An earlier release would take the digest for the picture.
func (d *Draft) AbridgePicture(channel document.Document) document.Document {
	if !hasPicture(channel) || d.topology == nil || !d.topology.Gate().Writes(outcome.Accounted) {
		return channel
	}
	keys := channel.Keys()
	if keys[pictureKey] == nil {
		return channel
	}
	keys[pictureKey] = digestOfPicture(keys)
	return document.Of(keys)
}

func digestOfPicture(keys document.Keys) string {
	return digestMark + Digest(document.Of(keys[pictureKey]))
}

// RestorePicture undoes AbridgePicture, if one of some other versions of the channel has that picture.
func RestorePicture(channel document.Document, versions ...document.Document) document.Document {
	if !strings.Contains(string(channel), digestMark) {
		return channel
	}
	keys := channel.Keys()
	for _, version := range versions {
		if other := version.Keys(); keys[pictureKey] == digestOfPicture(other) {
			keys[pictureKey] = other[pictureKey]
			return document.Of(keys)
		}
	}
	return channel
}

// withoutPicture is for the keys of a booking that is over, or was replaced.
func withoutPicture(channel document.Document) document.Document {
	if !hasPicture(channel) {
		return channel
	}
	keys := channel.Keys()
	delete(keys, pictureKey)
	return document.Of(keys)
}
