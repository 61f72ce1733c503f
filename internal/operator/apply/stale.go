package apply

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"lockstep/internal/cluster/config"
)

// Undoes names something that has changed since the copy from which the new file was made, and that the new
// file would put back as it is there. It returns "" if there is nothing.
func (c *Change) Undoes(copied *config.Cluster) string {
	running, next := c.Running.Cluster(), c.Next.Cluster()
	copied.Place()
	for _, ch := range slices.Concat(running.Channels, copied.Channels) {
		if undone(copied.Channel(ch.Name), running.Channel(ch.Name), next.Channel(ch.Name)) {
			return "channel " + ch.Name
		}
	}
	if undone(copied, running, next) {
		return "the nodes, regions or tuning"
	}
	return ""
}

// undone reports whether any one setting differs between copied and running, and is in next as in copied.
func undone(copied, running, next any) bool {
	if reflect.DeepEqual(copied, running) {
		return false
	}
	was, is, will := settingsOf(copied), settingsOf(running), settingsOf(next)
	paths := slices.AppendSeq(slices.Collect(maps.Keys(was)), maps.Keys(is))
	return slices.ContainsFunc(paths, func(path string) bool { return was[path] != is[path] && was[path] == will[path] })
}

// uncompared are the fields that settings leave out. Channels are compared one by one. Addresses and
// folders may differ by host, so a copy that has others need not be stale.
var uncompared = []string{"Channels", "Edition", "Address", "Listen", "Viewers", "Data", "Dir", "Credentials", "ViewerCert", "ViewerKey", "Endpoint"}

// settings are the values that are not zero in a part of a cluster, by path.
type settings map[string]string

func settingsOf(part any) settings {
	s := settings{}
	s.add("", reflect.ValueOf(part))
	return s
}

func (s settings) add(path string, v reflect.Value) {
	switch kind := v.Kind(); {
	case v.IsZero():
	case kind == reflect.Pointer:
		s.add(path, v.Elem())
	case kind == reflect.Struct && v.Type() != reflect.TypeFor[time.Time]():
		for i := range v.NumField() {
			if field := v.Type().Field(i); field.IsExported() && !slices.Contains(uncompared, field.Name) {
				s.add(path+"."+field.Name, v.Field(i))
			}
		}
	case kind == reflect.Array:
		for i := range v.Len() {
			s.add(fmt.Sprint(path, "/", i), v.Index(i))
		}
	case kind == reflect.Slice:
		for i := range v.Len() {
			s.add(path+"/"+identity(v.Index(i)), v.Index(i))
		}
	default:
		s[path] = fmt.Sprint(v)
	}
}

// identity tells a list's entries apart wherever they stand in it: by name, or else by all that they say.
func identity(entry reflect.Value) string {
	if entry.Kind() == reflect.Struct && entry.FieldByName("Name").IsValid() {
		return entry.FieldByName("Name").String()
	}
	return fmt.Sprint(entry)
}
