package transcoder

// ForgetSteps does to the primary what a keyframe does that first states its rate.
func (t *Transcoder) ForgetSteps() { t.feeds[0].pace.steps = nil }
