package catalog

// Cursor is how far a packager has followed the list of archived channels. The zero Cursor asks for all of it.
type Cursor struct {
	Generation uint64 `json:"generation"`
	Revision   uint64 `json:"revision"`
}

// ArchivedChannels is what has changed among one packager's archived channels. Those are in no share, since there may be
// any number of them, so it gets only what tells when one needs work.
type ArchivedChannels struct {
	Cursor Cursor `json:"cursor"`
	Serial uint64 `json:"serial"`
	// Whole says that these take the place of all that it had.
	Whole    bool              `json:"whole,omitzero"`
	Channels []ArchivedChannel `json:"channels,omitempty"`
	Deleted  []string          `json:"deleted,omitempty"`
	// Expiring are those of the Deleted that have left a recording.
	Expiring []ArchivedChannel `json:"expiring,omitempty"`
}

// ArchivedChannel is one that has ended, and that only the archives have.
type ArchivedChannel struct {
	Name string `json:"name"`
	// FirstOwner is the packager that looks after it. If that is another, this one is its second owner.
	FirstOwner string   `json:"first_owner"`
	Record     *Channel `json:"record,omitempty"`
}
