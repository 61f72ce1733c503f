package voterset

// Standing is a store's part in the first voter set of a channel that is older than the control log. The second release handed
// each site's membership from store to store, and an upgrade may interrupt that. The import then settles it from all the standings.
type Standing string

// The standings.
const (
	NeverVoted Standing = ""           // it has never been a member, or lacks the channel
	Sitting    Standing = "member"     // it is a member
	Forgotten  Standing = "forgotten"  // it has lost state, and may have been one
	Superseded Standing = "superseded" // it knows a later voter set
)
