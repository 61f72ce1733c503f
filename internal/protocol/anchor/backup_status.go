package anchor

import "slices"

// Gets reports whether pictures of an input reach the site.
func (l Local) Gets(input Input) bool {
	return slices.ContainsFunc(l.Standings, func(in LocalInput) bool { return in.Input == input.String() && in.Standing != Unfed.String() })
}

// LacksBackup reports whether the site gets the primary, and could not follow a failover. A pinned channel makes none.
func (l Local) LacksBackup(d Decided) bool {
	return len(l.Standings) > 1 && d.Pinned == "" && l.Gets(Primary) && !l.Gets(Backup)
}
