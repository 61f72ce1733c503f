package uploader

// Backlog reports whether the upload's slot had left the live edge when the upload began.
func (u *Upload) Backlog() bool { return u.class != live }
