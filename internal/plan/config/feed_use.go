package config

// FeedUse is the input that an operator has put on air. The zero FeedUse leaves that to the voters.
type FeedUse string

// The inputs that can be pinned.
const (
	UsePrimary FeedUse = "primary"
	UseBackup  FeedUse = "backup"
)

// ParseFeedUse reads primary, backup or auto.
func ParseFeedUse(text string) (use FeedUse, ok bool) {
	if text == "auto" {
		return "", true
	}
	use = FeedUse(text)
	return use, use == UsePrimary || use == UseBackup
}

func readUse(f *Feed, v value) FeedUse {
	use := scalar(v, "", "primary, backup or auto", ParseFeedUse)
	if use == UseBackup && !f.HasBackup() {
		v.failf("names the backup, and the feed has none")
	}
	return use
}
