package transcoder

// ForgetSteps does to the primary what a keyframe does that first states its rate.
func (t *Transcoder) ForgetSteps() { t.feeds[0].pace.steps = nil }

// Walked returns how many of the primary's pieces have been gone through.
func (t *Transcoder) Walked() int { return t.feeds[0].recorder.walked }
