package draft

import (
	"slices"
	"strings"

	"lockstep/internal/plan/document"
)

// versions are those of one thing, or of one of its keys. Each is empty where the thing or key is absent.
type versions struct {
	last    document.Document // as files have set it
	said    document.Document // in the file that was last applied, which may have had it without setting it
	current document.Document // in the plan
	base    document.Document // in what the operator started from
	wanted  document.Document // in the new file
	// replaced are those that the API has replaced since the last apply.
	replaced []document.Document
}

// madeByFile reports whether a file has created a channel, and not only set some of its keys.
func (v versions) madeByFile() bool { return v.last.Keys()["name"] != nil }

// byKey takes the versions of an object apart.
func (v versions) byKey() map[string]versions {
	last, said, current, base, wanted := v.last.Keys(), v.said.Keys(), v.current.Keys(), v.base.Keys(), v.wanted.Keys()
	var replaced []document.Keys
	for _, value := range v.replaced {
		replaced = append(replaced, value.Keys())
	}
	all := map[string]versions{}
	for _, key := range keysOfAny(last, current, base, wanted) {
		of := func(keys document.Keys) document.Document { return document.Of(keys[key]) }
		one := versions{last: of(last), said: of(said), current: of(current), base: of(base), wanted: of(wanted)}
		for _, keys := range replaced {
			one.replaced = append(one.replaced, of(keys))
		}
		all[key] = one
	}
	return all
}

// merger decides what a file does to each thing.
type merger struct {
	hasBase, baseIsKnown, force bool
	// restoring says that the thing in hand gets what the file says of it, edited or not. See restored.
	restoring bool
	// isOld says that this very file has been applied before.
	isOld bool
	// fromExport says that the base is the plan as it was when the file was exported.
	fromExport bool
	// hasSibling says that another edit of that export has been applied.
	hasSibling bool
	// followsSibling says that the file which was last applied is this user's edit of that export.
	followsSibling bool
}

// merge returns what a thing is to be, and what is to count as set by files.
func (m merger) merge(key string, v versions) (value, last document.Document, err error) {
	kind, name := document.SplitKey(key)
	subject := strings.TrimSpace(string(kind) + " " + name)
	if v.base == document.Of(unknown) && v.wanted == "" {
		return v.current, v.last, nil
	}
	madeByAPI := v.current != "" && (v.last == "" || kind == document.Channel && !v.madeByFile())
	if madeByAPI && !m.fromExport && !m.baseIsKnown && v.said != "" && v.base == "" && v.wanted == "" {
		return v.current, v.last, m.checkLeftOut(subject)
	}
	if v.base == document.Of(unknown) || v.current == "" || v.wanted == "" || kind == document.Ladder {
		return m.pick(subject, v, v.wanted == "")
	}
	values, lasts, byKey := document.Keys{}, document.Keys{}, v.byKey()
	for _, field := range keysOfAny(byKey) {
		value, last, err = m.pickKey(subject, field, byKey[field])
		if err != nil {
			return "", "", err
		}
		values[field], lasts[field] = value.Value(), last.Value()
	}
	value, last = document.Of(document.WithoutNulls(values)), document.Of(document.WithoutNulls(lasts))
	if len(lasts) == 0 {
		last = "" // no file has said anything of it
	}
	return value, last, nil
}

// checkLeftOut judges a file that lacks what an export brought into the last one, when no base shows whether it ever had that.
// It may be older than the export, so not even force deletes the thing.
func (m merger) checkLeftOut(subject string) error {
	if m.force || m.isOld {
		return nil
	}
	return refuse(Conflict, "%s: the API made it, and this file lacks it though the last one had it; "+
		"delete it through the API, or force this file, which keeps it", subject)
}

func conflict(subject, cause string) error {
	return refuse(Conflict, "%s: %s; start again from `lockstep export`, or force it", subject, cause)
}

// pickKey merges one key of a thing.
func (m merger) pickKey(subject, key string, v versions) (value, last document.Document, err error) {
	restoring := m.restoring
	m.restoring = false
	value, last, err = m.pick(subject+": "+key, v, false)
	if err != nil || !restoring || v.wanted == "" {
		return value, last, err
	}
	if value = document.Of(restored(key, value.Value(), v.wanted.Value())); value == v.wanted {
		last = value
	}
	return value, last, nil
}

// pick merges one value. Taking a whole thing out of the file is meant whatever the API has done to it since.
func (m merger) pick(subject string, v versions, removes bool) (value, last document.Document, err error) {
	if m.fromExport {
		return m.pickFromExport(subject, v)
	}
	const changedByAPI = "the API has changed it since the last apply"
	edited := m.hasBase && v.wanted != v.base
	// An export that has lost its first line would bring back all that it has, since every key of it looks like an edit.
	undoes := v.wanted != "" && slices.Contains(v.replaced, v.wanted)
	switch {
	case m.restoring && v.wanted != "":
	case m.hasBase && !edited && m.baseIsKnown, !m.hasBase && v.wanted == v.said:
		return v.current, v.last, nil // the operator has not touched it, though another file may have since
	case v.wanted == v.current, edited && v.base == v.current && !undoes:
		return v.wanted, v.wanted, nil
	case !edited && v.wanted == v.last && v.wanted == v.said:
		return v.current, v.last, nil
	case m.force:
	case undoes, edited && v.base == v.said && v.wanted == v.last:
		return "", "", conflict(subject, changedByAPI)
	case m.hasBase && v.base != v.last:
		return "", "", conflict(subject, "another file has changed it since this one was copied")
	case !removes && (m.baseIsKnown || v.current != v.last && v.current != v.said):
		return "", "", conflict(subject, changedByAPI)
	case v.current == "" && v.said != "":
		return "", "", conflict(subject, changedByAPI)
	}
	return v.wanted, v.wanted, nil
}

// pickFromExport is a plain merge of three versions.
func (m merger) pickFromExport(subject string, v versions) (value, last document.Document, err error) {
	// The file may be the sibling with an edit taken back, or somebody else's that never had the edit.
	mayUndo := m.hasSibling && v.said != v.base && v.said == v.current
	// An edit that the last file had too is not made twice. Unless that file was this one's forerunner, it may be meant anew.
	repeats := m.hasSibling && v.wanted == v.said && v.wanted != ""
	switch {
	case v.wanted == v.base && !mayUndo, repeats && m.followsSibling:
		return v.current, v.last, nil
	case v.wanted == v.current, m.force:
	case v.wanted == v.base:
		return "", "", conflict(subject, "another edit of the same export has changed it")
	case m.followsSibling && v.current != "" && v.current == v.said:
	case v.base != v.current, repeats:
		return "", "", conflict(subject, "it has changed since this file was exported")
	}
	return v.wanted, v.wanted, nil
}
