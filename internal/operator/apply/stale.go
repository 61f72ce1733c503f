package apply

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"lockstep/internal/control/edition"
)

// Undoes names something that has changed since the copy from which the new file was made, and that the new
// file would put back as it is there. It returns "" if there is nothing.
func (c *Change) Undoes(from *edition.File) string {
	copied, running, next := from.Cluster(), c.Running.Cluster(), c.Next.Cluster()
	for _, ch := range slices.Concat(running.Channels, copied.Channels) {
		if undone(copied.Channel(ch.Name), running.Channel(ch.Name), next.Channel(ch.Name), places) {
			return "channel " + ch.Name
		}
	}
	if undone(copied, running, next, places) {
		return "the nodes, regions or tuning"
	}
	if c.Running.Replaces(from) && undone(copied, running, next, nil) {
		return "an address or a folder"
	}
	return ""
}

// undone reports whether any one setting differs between copied and running, and is in next as in copied.
// It passes over the fields that are named in but.
func undone(copied, running, next any, but []string) bool {
	if reflect.DeepEqual(copied, running) {
		return false
	}
	was, is, will := settingsOf(copied, but), settingsOf(running, but), settingsOf(next, but)
	paths := slices.AppendSeq(slices.Collect(maps.Keys(was)), maps.Keys(is))
	return slices.ContainsFunc(paths, func(path string) bool { return was[path] != is[path] && was[path] == will[path] })
}

// uncompared are the fields that settings always leave out. Channels are compared one by one.
var uncompared = []string{"Channels", "Edition"}

// places are the fields that may differ by host. They count only in a copy that the cluster is known to have replaced.
var places = []string{"Address", "Listen", "Viewers", "Data", "Dir", "Credentials", "ViewerCert", "ViewerKey", "Endpoint"}

// settings are the values that are not zero in a part of a cluster, by path.
type settings map[string]string

func settingsOf(part any, but []string) settings {
	s := settings{}
	s.add("", reflect.ValueOf(part), slices.Concat(uncompared, but))
	return s
}

func (s settings) add(path string, v reflect.Value, but []string) {
	switch kind := v.Kind(); {
	case v.IsZero():
	case kind == reflect.Pointer:
		s.add(path, v.Elem(), but)
	case kind == reflect.Struct && v.Type() != reflect.TypeFor[time.Time]():
		for i := range v.NumField() {
			if field := v.Type().Field(i); field.IsExported() && !slices.Contains(but, field.Name) {
				s.add(path+"."+field.Name, v.Field(i), but)
			}
		}
	case kind == reflect.Array:
		for i := range v.Len() {
			s.add(fmt.Sprint(path, "/", i), v.Index(i), but)
		}
	case kind == reflect.Slice:
		for i := range v.Len() {
			s.add(path+"/"+identity(v.Index(i)), v.Index(i), but)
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
