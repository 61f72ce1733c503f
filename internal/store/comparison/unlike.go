package comparison

// IsUnlikeOthers reports whether this site's slots have mostly been unlike those of two sites that agree.
func (ch *Channel) IsUnlikeOthers() bool { return ch.book.IsUnlikeOthers() }

// ForgetLikeness starts that count anew.
func (ch *Channel) ForgetLikeness() { ch.book.ForgetLikeness() }
