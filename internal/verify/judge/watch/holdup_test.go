package watch

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/encoder/synthetic/source"
	"lockstep/internal/verify/judge"
)

func TestAHoldupThatGrowsIsOneLossOfEveryChannel(t *testing.T) {
	var a account
	for _, to := range []int64{101, 103} {
		holdup := source.Holdup{Site: "b", From: time.Unix(100, 0), To: time.Unix(to, 0), By: time.Second}
		a.add(source.Record{Holdups: []source.Holdup{holdup}}, time.Time{})
	}
	losses := slices.DeleteFunc(a.source(nil, []string{"a", "b", "c"}).Losses, func(l judge.Loss) bool { return l.Doubtful })
	if !slices.Equal(losses, []judge.Loss{{Site: 1, From: 100e9, To: 103e9, Late: time.Second}}) {
		t.Errorf("got %+v", losses)
	}
}

func TestShardsThatAreHeldUpTogetherAreToldApart(t *testing.T) {
	var a account
	for _, h := range []struct{ share, channel string }{{"b/0", "news"}, {"b/1", "match"}, {"b/1", "film"}} {
		holdup := source.Holdup{Site: "b", From: time.Unix(100, 0), To: time.Unix(101, 0), By: time.Second, Share: h.share}
		a.add(source.Record{Holdups: []source.Holdup{holdup}, Shares: map[string][]string{h.share: {h.channel}}}, time.Time{})
	}
	s := a.source(nil, []string{"a", "b", "c"})
	losses := slices.DeleteFunc(s.Losses, func(l judge.Loss) bool { return l.Share == "" })
	if len(losses) != 2 || !slices.Equal(s.Shares["b/1"], []string{"film", "match"}) {
		t.Errorf("got %+v, with %v", losses, s.Shares)
	}
}
