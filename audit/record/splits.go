package record

// Piece is a segment or a part that the output Split lists. Its times are ticks of its track.
type Piece struct {
	Track     int32
	Number    int64 // in HLS, the media sequence number
	Part      int32 // from 1; 0 for a segment
	From, To  int64
	URI, Init string
	Gap       bool
	Cues      string // the CUE tags before it
	Opens     bool   // it is the first of a Period
	Break     int64  // when that Period's first Event is, in Unix milliseconds
}

// SplitListing is a request to the output Split for a playlist or an MPD.
type SplitListing struct {
	Exchange
	DASH, Recording bool
	Pieces          []Piece // in order, track by track
}

// SplitBody is a read of a piece, which is decrypted and held against live's segments.
type SplitBody struct {
	Exchange
	Piece  Piece
	Shape  Shape
	Sealed bool
	Shares []Share
}

// Share counts a piece's samples in a slot, and those of them that live has too. Slots that live did not give have none.
type Share struct {
	Slot          int64
	Samples, Same int
}
