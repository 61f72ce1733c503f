package config

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// LiveOutput is the output that is served under /live/. A cluster has it without naming it, unless it would bypass another.
const LiveOutput = "live"

// Limits on outputs.
const (
	MaxOutputs      = 64
	MaxOutputWindow = 24 * time.Hour
	MaxOutputDelay  = 24 * time.Hour
)

// Output is a named view of every channel. Only its secrets and its CDNs may change, since viewers hold its manifests.
type Output struct {
	Name        string
	Filter      Filter
	Window      time.Duration // of its live manifests; 0 for the cluster's
	Delay       time.Duration // behind the live edge
	SecretsFile string        // on each packager's host; "" if anyone may ask
	Delivery
	Breaks
}

// Output returns the output with that name.
func (c *Cluster) Output(name string) (_ Output, exists bool) {
	i := slices.IndexFunc(c.Outputs, func(o Output) bool { return o.Name == name })
	if i < 0 {
		return Output{Name: name}, name == LiveOutput && !slices.ContainsFunc(c.Outputs, Output.withholds)
	}
	return c.Outputs[i], true
}

// withholds reports whether the output keeps anything from anyone.
func (o Output) withholds() bool {
	return o.SecretsFile != "" || o.Delay > 0 || o.Filter.String() != ""
}

// OutputPath returns the path under which the named output has its channels' folders. "" stands for LiveOutput.
func OutputPath(name string) string {
	if name == "" || name == LiveOutput {
		return "/live/"
	}
	return "/out/" + name + "/"
}

// HasOwnWindow reports whether its live manifests list other slots than the cluster's window has.
func (o *Output) HasOwnWindow() bool { return o.Window > 0 || o.Delay > 0 || o.Split }

// DelayIn returns the delay as a number of a channel's segments, rounded up.
func (o *Output) DelayIn(ch *Channel) int64 { return ch.SegmentFrom(-ch.Segment.Into(-o.Delay)) }

// WindowIn returns how many of a channel's segments its live manifests list, given the cluster's window.
func (o *Output) WindowIn(ch *Channel, usual int64) int64 {
	const leastTargets = 3 // RFC 8216, section 6.2.2
	target := time.Duration(o.TargetDuration(ch)) * time.Second
	segmentsIn := func(length time.Duration) int64 { return ch.SegmentFrom(-ch.Segment.Into(-length)) }
	var least int64
	if o.Split { // its playlists leave out two segments, and the last may be short
		least = segmentsIn(leastTargets*target) + 3
	}
	if o.Window == 0 {
		return max(usual, least)
	}
	return max(segmentsIn(max(o.Window, leastTargets*target)), least)
}

func readOutputs(v value) (outputs []Output) {
	entries := v.entries()
	if len(entries) > MaxOutputs {
		v.failf("at most %d are allowed", MaxOutputs)
		return nil
	}
	for _, entry := range entries {
		if !namePattern.MatchString(entry.key) {
			entry.failf("expected %s", nameForm)
		}
		if !entry.present() {
			entry.failf("has no settings; write {} for an output that needs none")
		}
		field := entry.fields("filter", "window", "delay", "secrets_file", "cdns", "carry_query", "breaks", "interstitials")
		filter, err := ParseFilter(field("filter").text())
		if err != nil {
			field("filter").failf("%v", err)
		}
		outputs = append(outputs, Output{
			Name: entry.key, Filter: filter, SecretsFile: field("secrets_file").path(), Delivery: readDelivery(field), Breaks: readBreaks(field),
			Window: field("window").duration(0, time.Second, MaxOutputWindow), Delay: field("delay").duration(0, 0, MaxOutputDelay),
		})
	}
	slices.SortFunc(outputs, func(a, b Output) int { return strings.Compare(a.Name, b.Name) })
	return outputs
}

func marshalOutputs(outputs []Output) mapping {
	all := block()
	for _, o := range outputs {
		settings := line().set("filter", o.Filter.String()).set("window", o.Window).set("delay", o.Delay).set("secrets_file", o.SecretsFile)
		o.Delivery.marshal(settings)
		o.Breaks.marshal(settings)
		all.Content = append(all.Content, word(o.Name), settings.Node)
	}
	return all
}

func checkOutputs(old, next *Cluster) error {
	for _, named := range append([]Output{{Name: LiveOutput}}, old.Outputs...) {
		was, _ := old.Output(named.Name)
		is, stays := next.Output(named.Name)
		if stays && is.View() != was.View() {
			return fmt.Errorf("output %s: only its secrets_file and cdns can change, since viewers hold its manifests; add an output with another name", was.Name)
		}
	}
	return nil
}

// View words the settings that shape the output's manifests. The plan stores this text.
func (o *Output) View() string {
	view := fmt.Sprintf("filter: %q, window: %s, delay: %s", o.Filter, o.Window, o.Delay)
	if len(o.Carried) > 0 {
		view += ", carry_query: [" + strings.Join(o.Carried, ", ") + "]"
	}
	if o.Split {
		view += ", breaks: split"
	}
	if o.Interstitials != "" {
		view += ", interstitials: " + o.Interstitials
	}
	return view
}

// NeedsRecorded reports whether the output has a setting that c35a30af could not read.
func (o Output) NeedsRecorded() bool { return len(o.CDNs)+len(o.Carried) > 0 || o.Breaks != Breaks{} }

// RemovedOutputs adds to the Views of the outputs that are gone those that a change removes. It refuses one that comes back
// as another, since its viewers may still hold its manifests.
func RemovedOutputs(gone map[string]string, old, next *Cluster) (map[string]string, error) {
	removed := map[string]string{}
	maps.Copy(removed, gone)
	for _, was := range old.Outputs {
		removed[was.Name] = was.View()
	}
	for _, is := range next.Outputs {
		if view, existed := gone[is.Name]; existed && view != is.View() {
			return nil, fmt.Errorf("output %s was removed, and can come back only as it was (%s); add an output with another name", is.Name, view)
		}
		delete(removed, is.Name)
	}
	return removed, nil
}
