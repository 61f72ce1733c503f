package draft

import "slices"

const (
	// MaxRecords bounds the channels that the plan remembers: active, archived and deleted.
	MaxRecords = 1_000_000
	// MaxRecordsBytes bounds their keys, so that the whole state fits in the image that a recovery takes.
	MaxRecordsBytes = 512 << 20
	// smallGrowth is what a channel may gain all the same, so that it can still be ended or held.
	smallGrowth = 256
)

func (d *Draft) checkRecordsFit(edits []*edit) error {
	total := d.state.ChannelBytes()
	for _, e := range edits {
		total += e.next.Bytes() - e.record.Bytes()
	}
	grows := func(e *edit) bool {
		return e.is != nil && (e.was == nil || e.next.Bytes() > e.record.Bytes()+smallGrowth)
	}
	if total > MaxRecordsBytes && slices.ContainsFunc(edits, grows) {
		return refuse(Mistake, "the keys of all channels, with those that are archived or deleted, may have %d MiB together; take keys such as outputs from archived channels", MaxRecordsBytes>>20)
	}
	return nil
}
