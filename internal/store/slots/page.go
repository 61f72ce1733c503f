package slots

import (
	"slices"

	"github.com/klauspost/compress/s2"

	"lockstep/internal/base/codec"
	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/store/commit"
	"lockstep/internal/store/statelog"
)

// A page starts in memory. The next checkpoint writes it into its ledger file, once, and from then on snapshots only say where it is.
// The checkpoint after that drops it from memory. So a long backlog takes about three bytes of memory for each slot.

// The kinds of this file's records, which need outcome.Accounted. The numbers and layouts are a released format.
const (
	PageRecord      uint8 = 9  // in a ledger file; it means nothing until a snapshot names it
	PagePlaceRecord uint8 = 10 // in a snapshot
)

const (
	pageRanges   = 32
	maxPageBytes = 1 << 20 // unpacked; far more than any takes
)

// page is consecutive ranges, each a frame with the fields of its RangeRecord. Those mostly repeat, so one that is to get no more
// is packed. What is left is mainly the digest and checksum of each copy.
type page struct {
	bytes   []byte           // nil once it is only on disk
	at      statelog.Excerpt // zero until it is in a ledger
	packed  bool
	binding bool  // the site has offered or promised in some range
	count   uint8 // ranges
	copies  uint8 // ranges that have one
}

type pageSpan = span.Span[page]

func (p *page) add(sp *Span) {
	c := codec.Coder{Buf: p.bytes}
	codeFramedRange(&c, sp)
	p.bytes = c.Buf
	if p.note(sp); p.count == pageRanges {
		p.pack()
	}
}

func (p *page) note(sp *Span) {
	p.count, p.binding = p.count+1, p.binding || sp.Val.Mine().Binding()
	if sp.Val.HasCopy() {
		p.copies++
	}
}

func (p *page) pack() {
	if !p.packed {
		p.bytes, p.packed = slices.Clone(s2.EncodeBetter(nil, p.bytes)), true
	}
}

func codeFramedRange(c *codec.Coder, sp *Span) {
	frame := c.BeginFrame()
	codeRange(c, sp)
	c.EndFrame(frame)
}

// decode returns the ranges in the bytes of a page.
func (t *Track) decode(b []byte, packed bool) (ranges span.Map[Range], whole bool) {
	if packed {
		size, err := s2.DecodedLen(b)
		if err != nil || size > maxPageBytes {
			return nil, false
		}
		if b, err = s2.Decode(nil, b); err != nil {
			return nil, false
		}
	}
	c := codec.Reader(b)
	for ranges = make(span.Map[Range], 0, pageRanges); c.More(); {
		last := len(ranges)
		ranges = append(ranges, Span{Val: t.newRange()})
		codeFramedRange(c, &ranges[last])
		c.Check(last < pageRanges && (last == 0 || ranges[last-1].To == ranges[last].From), "a page of open slots is out of order")
	}
	return ranges, c.Err() == nil && len(ranges) > 0
}

// rangesOf returns those of a page. If the disk does not give it back they are blank, which would break the site's word.
// But the host then fails the next write, and all that the store says or records from here on waits for that one.
func (t *Track) rangesOf(p *pageSpan) span.Map[Range] {
	b := p.Val.bytes
	if b == nil {
		b = t.Channel.ReadLedger(p.Val.at)
	}
	ranges, whole := t.decode(b, p.Val.packed)
	if !whole {
		t.Channel.Commits.CheckpointDue = true
		return span.Map[Range]{{From: p.From, To: p.To, Val: t.newRange()}}
	}
	return ranges
}

// Paging is what one snapshot does with pages.
type Paging struct {
	// ToLedger says that the version gate allows it. Otherwise their ranges are written out as any other.
	ToLedger bool
	named    map[uint32]bool // ledger files
}

// appendPages adds the track's to a snapshot.
func (t *Track) appendPages(b []byte, paging *Paging) []byte {
	commits := t.Channel.Commits
	for i := range t.folded {
		p := &t.folded[i].Val
		mayGrow := !p.packed && i == len(t.folded)-1
		if p.at.Size == 0 && (mayGrow || !paging.ToLedger) {
			b = t.appendRanges(b, t.rangesOf(&t.folded[i]))
			continue
		}
		if p.at.Size == 0 {
			p.pack()
			record := commit.Append(nil, PageRecord, func(c *codec.Coder) { codec.Array(c, p.bytes) })
			p.at = statelog.ExcerptOf(commits.LedgerNumber, commits.KeepInLedger(record)-int64(len(p.bytes)), p.bytes)
		} else if commits.IsInPlace(p.at.Ledger) {
			p.bytes = nil
		}
		if paging.named == nil {
			paging.named = map[uint32]bool{}
		}
		paging.named[p.at.Ledger] = true
		b = t.AppendRecord(b, PagePlaceRecord, p.at.Code)
	}
	return b
}

// ReplayPage reads the rest of a PagePlaceRecord. A page whose file is damaged is lost with it.
func (t *Track) ReplayPage(c *codec.Coder, ledgers []statelog.Ledger) {
	p := page{packed: true}
	p.at.Code(c)
	i := slices.IndexFunc(ledgers, func(l statelog.Ledger) bool { return l.Number == p.at.Ledger })
	if i < 0 || c.Err() != nil {
		return
	}
	ranges, whole := t.decode(p.at.In(ledgers[i].Records), true)
	if c.Check(whole, "a page of open slots is not where its snapshot says"); !whole {
		return
	}
	from, to := ranges[0].From, ranges[len(ranges)-1].To
	if c.Check(!t.hasAny(from, to), "a slot is in a page, and elsewhere too"); c.Err() != nil {
		return
	}
	for i := range ranges {
		p.note(&ranges[i])
	}
	t.folded.Set(from, to, p)
	t.noteReplayed(to)
}

func (t *Track) hasAny(from, to timeline.Slot) bool {
	return len(t.ledger.Within(from, to))+len(t.open.Within(from, to))+len(t.folded.Within(from, to)) > 0
}
