package incident

import (
	"errors"
	"net/url"
	"time"
)

// Period picks the runs of one kind that began in [From, To). It finds all of an incident's channels, of which a list names only a few.
type Period struct {
	Kind     Kind
	From, To time.Time
}

// Query returns the period as a URL's query.
func (p Period) Query() string {
	return url.Values{"kind": {string(p.Kind)}, "from": {p.From.Format(time.RFC3339Nano)}, "to": {p.To.Format(time.RFC3339Nano)}}.Encode()
}

// ParsePeriod is the inverse of Query.
func ParsePeriod(query url.Values) (Period, error) {
	from, fromErr := time.Parse(time.RFC3339Nano, query.Get("from"))
	to, toErr := time.Parse(time.RFC3339Nano, query.Get("to"))
	if fromErr != nil || toErr != nil {
		return Period{}, errors.New("expected ?kind=K&from=T&to=U, with RFC 3339 times")
	}
	return Period{Kind(query.Get("kind")), from, to}, nil
}

// Starts says, by channel, when its trouble began.
type Starts map[string]time.Time

// Add keeps the earlier of two times.
func (s Starts) Add(name string, at time.Time) {
	known, has := s[name]
	if !has || at.Before(known) {
		s[name] = at
	}
}

// Starts picks from what Of returned.
func (p Period) Starts(all []Incident) Starts {
	starts := Starts{}
	for _, i := range all {
		if i.Kind == p.Kind && !i.From.Before(p.From) && i.From.Before(p.To) {
			starts.Add(i.Names[0], i.From)
		}
	}
	return starts
}
