package cpix

import "testing"

func canonicalOf(text, algorithm, prefixes, path string) (string, error) {
	root, err := readTree([]byte(text))
	if err != nil {
		return "", err
	}
	how := method{Algorithm: algorithm}
	how.Inclusive.Prefixes = prefixes
	written, err := how.canonical(root.FindElement(path), nil)
	return string(written), err
}

func TestCanonicalXML(t *testing.T) {
	const nested = `<a xmlns="urn:a" xmlns:p="urn:p" xmlns:q="urn:q" xml:lang="en"><b p:x="1"><c xmlns=""/></b></a>`
	for name, c := range map[string]struct{ text, algorithm, prefixes, path, want string }{
		"attributes go by namespace": {
			`<a xmlns:z="urn:1" xmlns:y="urn:2" y:a="1" z:b="2" c="3"/>`, canonicalXML, "", ".", `<a xmlns:y="urn:2" xmlns:z="urn:1" c="3" z:b="2" y:a="1"></a>`,
		},
		"white space in attributes": {"<a b='1\r\n2\t>\"' c='&#10;'/>", canonicalXML, "", ".", `<a b="1 2 >&quot;" c="&#xA;"></a>`},
		"the xml prefix":            {`<a xmlns:xml="` + xmlNamespace + `"/>`, canonicalXML, "", ".", `<a></a>`},
		"line ends in comments":     {"<a><!--1\r\n\t<b '--></a>", canonicalXML + "#" + withComments, "", ".", "<a><!--1\n\t<b '--></a>"},
		"text":                      {"<a><![CDATA[<b\n>]]>&#13;<!--1--></a>", canonicalXML, "", ".", "<a>&lt;b\n&gt;&#xD;</a>"},
		"no default namespace":      {`<a xmlns=""><b xmlns=""/></a>`, exclusiveXML, "", ".", `<a><b></b></a>`},
		"inherited":                 {nested, canonicalXML, "", "b", `<b xmlns="urn:a" xmlns:p="urn:p" xmlns:q="urn:q" xml:lang="en" p:x="1"><c xmlns=""></c></b>`},
		"exclusive":                 {nested, exclusiveXML, "", "b", `<b xmlns="urn:a" xmlns:p="urn:p" p:x="1"><c xmlns=""></c></b>`},
		"exclusive, with a prefix":  {nested, exclusiveXML, "q", "b/c", `<c xmlns:q="urn:q"></c>`},
	} {
		if got, err := canonicalOf(c.text, c.algorithm, c.prefixes, c.path); got != c.want || err != nil {
			t.Errorf("%s: got %q, %v; want %q", name, got, err, c.want)
		}
	}
}

// FuzzCanonicalXML demands that a canonical form is its own.
func FuzzCanonicalXML(f *testing.F) {
	f.Add("<a xmlns='urn:a' xmlns:p='urn:p'><p:b c='&#9;\n'>&lt;<?d e?></p:b></a>")
	f.Fuzz(func(t *testing.T, text string) {
		once, err := canonicalOf(text, canonicalXML, "", ".")
		if err != nil {
			return
		}
		if twice, err := canonicalOf(once, canonicalXML, "", "."); err == nil && twice != once {
			t.Errorf("%q becomes %q", once, twice)
		}
	})
}
