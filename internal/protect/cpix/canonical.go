package cpix

import (
	"bytes"
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/beevik/etree"
)

// This file writes Canonical XML 1.0 and 1.1, and Exclusive XML Canonicalization 1.0. The one library for it, goxmldsig,
// departs from them in five ways, and each makes a validly signed file look altered.

const xmlNamespace = "http://www.w3.org/XML/1998/namespace"

var (
	markup = regexp.MustCompile(`(?s)<!--.*?-->|<!\[CDATA\[.*?]]>|<\?.*?\?>|<[^!?](?:[^>"']|"[^"]*"|'[^']*')*>`)

	lineEnds    = strings.NewReplacer("\r\n", "\n", "\r", "\n")
	spaces      = strings.NewReplacer("\n", " ", "\t", " ")
	inText      = strings.NewReplacer("&", "&amp;", "<", "&lt;", ">", "&gt;", "\r", "&#xD;")
	inAttribute = strings.NewReplacer("&", "&amp;", "<", "&lt;", `"`, "&quot;", "\t", "&#x9;", "\n", "&#xA;", "\r", "&#xD;")
)

// normalized treats line ends and the white space in attributes as XML 1.0 (2.11 and 3.3.3) requires of a parser. Go's does not.
func normalized(document string) string {
	return markup.ReplaceAllStringFunc(lineEnds.Replace(document), func(piece string) string {
		if isTag := piece[1] != '!' && piece[1] != '?'; isTag {
			return spaces.Replace(piece)
		}
		return piece
	})
}

// namespaces maps prefixes to names. The prefix "" is the default namespace.
type namespaces map[string]string

// with adds those that an element declares.
func (n namespaces) with(e *etree.Element) namespaces {
	if !slices.ContainsFunc(e.Attr, isDeclaration) {
		return n
	}
	n = maps.Clone(n)
	for _, a := range e.Attr {
		if isDeclaration(a) {
			n[strings.TrimPrefix(a.FullKey()[len("xmlns"):], ":")] = a.Value
		}
	}
	return n
}

func isDeclaration(a etree.Attr) bool { return a.Space == "xmlns" || a.FullKey() == "xmlns" }

// canonicalWriter writes one element and all that is in it.
type canonicalWriter struct {
	bytes.Buffer
	form
	comments  bool
	inclusive []string       // the prefixes that an exclusive form declares even where they are not used
	omitted   *etree.Element // an enveloped signature
}

// write gives the element the namespaces and attributes that it inherits.
func (w *canonicalWriter) write(e *etree.Element) []byte {
	var ancestors []*etree.Element
	attributes := slices.Clone(e.Attr)
	for parent := e.Parent(); parent != nil; parent = parent.Parent() {
		ancestors = append(ancestors, parent)
		for _, a := range parent.Attr {
			isSame := func(own etree.Attr) bool { return own.FullKey() == a.FullKey() }
			if slices.Contains(w.inherited, a.FullKey()) && !slices.ContainsFunc(attributes, isSame) {
				attributes = append(attributes, a)
			}
		}
	}
	implied := namespaces{"xml": xmlNamespace}
	scope := implied
	for _, ancestor := range slices.Backward(ancestors) {
		scope = scope.with(ancestor)
	}
	w.element(e, attributes, scope, implied)
	return w.Bytes()
}

// element takes the namespaces that are in scope around e, and those that the output has declared there.
func (w *canonicalWriter) element(e *etree.Element, attributes []etree.Attr, scope, written namespaces) {
	scope = scope.with(e)
	attributes = slices.DeleteFunc(slices.Clone(attributes), isDeclaration)
	w.WriteString("<" + e.FullTag())
	written = w.declare(w.prefixesOf(e, attributes, scope), scope, written)

	namespaceOf := func(a etree.Attr) string {
		if a.Space == "" {
			return "" // the default namespace is only for elements
		}
		return scope[a.Space]
	}
	slices.SortFunc(attributes, func(a, b etree.Attr) int {
		return cmp.Or(cmp.Compare(namespaceOf(a), namespaceOf(b)), cmp.Compare(a.Key, b.Key))
	})
	for _, a := range attributes {
		w.attribute(a.FullKey(), a.Value)
	}
	w.WriteString(">")

	for _, child := range e.Child {
		switch child := child.(type) {
		case *etree.Element:
			if child != w.omitted {
				w.element(child, child.Attr, scope, written)
			}
		case *etree.CharData:
			w.WriteString(inText.Replace(child.Data))
		case *etree.ProcInst:
			w.WriteString(instruction(child))
		case *etree.Comment:
			if w.comments {
				w.WriteString("<!--" + child.Data + "-->")
			}
		}
	}
	w.WriteString("</" + e.FullTag() + ">")
}

// prefixesOf returns the prefixes that must be declared at an element or around it, in order.
func (w *canonicalWriter) prefixesOf(e *etree.Element, attributes []etree.Attr, scope namespaces) []string {
	if !w.exclusive {
		return slices.Sorted(maps.Keys(scope))
	}
	prefixes := append([]string{e.Space}, w.inclusive...)
	for _, a := range attributes {
		if a.Space != "" {
			prefixes = append(prefixes, a.Space)
		}
	}
	slices.Sort(prefixes)
	return slices.Compact(prefixes)
}

// declare writes the declarations that the output lacks, and returns those that it then has.
func (w *canonicalWriter) declare(prefixes []string, scope, written namespaces) namespaces {
	prefixes = slices.DeleteFunc(prefixes, func(p string) bool { return scope[p] == written[p] })
	if len(prefixes) > 0 {
		written = maps.Clone(written)
	}
	for _, prefix := range prefixes {
		written[prefix] = scope[prefix]
		w.attribute(strings.TrimSuffix("xmlns:"+prefix, ":"), scope[prefix])
	}
	return written
}

func (w *canonicalWriter) attribute(name, value string) {
	w.WriteString(" " + name + `="` + inAttribute.Replace(value) + `"`)
}

func instruction(p *etree.ProcInst) string {
	if p.Inst == "" {
		return "<?" + p.Target + "?>"
	}
	return "<?" + p.Target + " " + p.Inst + "?>"
}

// amidInstructions makes a whole document of its canonical root, by adding the processing instructions outside that.
func amidInstructions(root *etree.Element, canonical []byte) []byte {
	var before, after []byte
	for _, token := range root.Parent().Child {
		switch p, is := token.(*etree.ProcInst); {
		case !is || p.Target == "xml":
		case p.Index() < root.Index():
			before = append(before, instruction(p)+"\n"...)
		default:
			after = append(after, "\n"+instruction(p)...)
		}
	}
	return slices.Concat(before, canonical, after)
}
