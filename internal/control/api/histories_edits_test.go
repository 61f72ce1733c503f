package api

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"testing"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/document"
)

// editing is a story in which files and the scheduler keep changing the same few keys.
type editing struct {
	*story
	other      string // the cluster file on another host
	ownIsLast  bool   // whether own is the file that was last applied
	lastExport string // of which the last applied file was an edit
}

func (s *editing) applyFrom(text, base string) (done bool) {
	done = s.admin().call("POST /v1/apply", s.application(text, base)).Code == 200
	if done {
		s.own = string(OnceApplied([]byte(text), s.split(text)))
		s.ownIsLast = true
	}
	return done
}

// edit changes one channel of a file, which the scheduler may just have changed too.
// It returns what the plan should then have of that, and whether the file differs.
func (s *editing) edit(file string) (text, name string, value document.Document, edited bool) {
	name = pickOne(s.story, "news", s.anyMatch(), s.anyMatch())
	if s.IntN(3) == 0 {
		s.admin().call("PATCH /v1/channels/"+name, `{"priority": `+pickOne(s.story, "null", "1", "2", "3")+`}`)
	}
	switch s.IntN(8) {
	case 0:
		s.made++
		name = fmt.Sprint("m", s.made)
		text = file + fmt.Sprintf("  - {name: %s, ladder: hd, start: %s, end: %s}\n", name, s.in(time.Hour), s.in(90*time.Minute))
		value = s.split(text).Channels[name]
	case 1:
		text = without(file, name)
	default:
		keys := s.things()[state.ChannelKey(name)].Keys()
		delete(keys, "priority")
		text = regexp.MustCompile(`(\{name: `+name+`\b.*), priority: \d`).ReplaceAllString(file, "$1")
		if priority := s.IntN(4); priority > 0 {
			text, keys["priority"] = with(text, name, fmt.Sprint("priority: ", priority)), priority
		}
		value = document.Of(keys)
	}
	return text, name, value, document.Of(s.split(text)) != document.Of(s.split(file))
}

// editExport edits one thing in an export. That is edited again only once another file has been applied.
func (s *editing) editExport() {
	exported := pickOne(s.story, s.exports...)
	if exported == s.lastExport {
		return
	}
	text, name, value, edited := s.edit(exported)
	want := s.things()
	if edited && s.applyFrom(text, s.own) {
		want[state.ChannelKey(name)], s.lastExport = value, exported
		s.applied++
	}
	s.expectThings(want, "an edit of "+name+" in\n"+text)
}

// editOwn edits one thing in the admin's cluster file, or in a copy. The edit must be made or refused.
func (s *editing) editOwn() {
	if s.IntN(4) == 0 {
		s.own, s.other, s.ownIsLast = s.other, s.own, false
	}
	text, name, value, edited := s.edit(s.own)
	base, want := s.own, s.things()
	if !edited {
		return
	}
	// With no base, a file that has been applied before counts as that old file, and not as an edit.
	if s.ownIsLast && s.IntN(3) == 0 && !s.plan().WasApplied(draft.PlanDigest(s.split(text))) {
		base = ""
	}
	before := s.plan().Applied().Revision
	if s.applyFrom(text, base) {
		want[state.ChannelKey(name)] = value
	}
	if s.plan().Applied().Revision != before { // or else it was the last file over again
		s.lastExport = ""
	}
	s.expectThings(want, "an edit of "+name+" from\n"+base+"to\n"+text)
}

func TestEachEditOfAFileIsMadeOrRefused(t *testing.T) {
	all := []uint64{23, 41, 83} // each of which once failed
	for seed := range uint64(*seeds * 3) {
		all = append(all, seed)
	}
	for _, seed := range all {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			own := "outputs: {abroad: {}, home: {}}\n" + planText(2, "")
			s := &editing{story: &story{generations: withGenerations(newCluster(t, own)), Rand: rand.New(rand.NewPCG(seed, 2)), own: own}, other: own}
			for range 100 {
				switch step := s.IntN(30); {
				case step < 2 || len(s.exports) == 0:
					s.exports = append(s.exports[max(0, len(s.exports)-1):], s.admin().exportText(""))
				case step < 3:
					s.recover()
				case step < 12:
					s.editExport()
				case step < 22:
					s.editOwn()
				default:
					s.callAPI()
				}
			}
			if s.applied == 0 {
				t.Error("no edit was applied")
			}
		})
	}
}
