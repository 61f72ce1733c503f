package draft

import (
	"slices"
	"strings"

	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// MaxPicturesBytes bounds the keys of all the channels that have a slate_picture, so that an export can still be read as a cluster file.
const MaxPicturesBytes = config.MaxFileBytes * 3 / 4

func (d *Draft) checkPicturesFit(edits []*edit) error {
	weight := func(keys document.Document) int {
		if strings.Contains(string(keys), `"slate_picture"`) {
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
