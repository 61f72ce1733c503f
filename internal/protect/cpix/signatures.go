package cpix

import (
	"bytes"
	"crypto/x509"
	"errors"
	"io"
	"slices"

	"github.com/beevik/etree"
)

// usedLists are the elements from which a Document is read.
var usedLists = []string{"ContentKeyList", "DRMSystemList", "ContentKeyPeriodList", "ContentKeyUsageRuleList"}

// ParseSigned is Parse for a document that has not come over TLS. Each signature in it must fit.
//
// With signers, which may be nil, they or those whom they certify must have signed the whole document, or each list that is used.
// Only the very bytes that they signed are then read.
func ParseSigned(text []byte, signers *x509.CertPool) (*Document, error) {
	d, err := Parse(text)
	if err != nil || len(d.Signatures) == 0 && signers == nil {
		return d, err
	}
	root, err := readTree(text)
	if err != nil {
		return nil, err
	}
	trusted := map[*etree.Element][]byte{}
	for _, element := range root.SelectElements("Signature") {
		s, err := readSignature(element)
		if err != nil {
			return nil, err
		}
		isTrusted := signers != nil && s.isBy(signers)
		for _, ref := range s.References {
			target, signed, err := ref.check(root, element)
			if err != nil {
				return nil, err
			}
			if isTrusted {
				trusted[target] = signed
			}
		}
	}
	if signers == nil {
		return d, nil
	}
	return parseTrusted(root, trusted)
}

// readTree returns the root of a document.
func readTree(text []byte) (*etree.Element, error) {
	decoded, err := io.ReadAll(withoutBOM(text))
	tree := etree.NewDocument()
	tree.ReadSettings.CharsetReader = charsetReader
	if err != nil || tree.ReadFromString(normalized(string(decoded))) != nil || tree.Root() == nil {
		return nil, errors.New("it is not well-formed XML")
	}
	return tree.Root(), nil
}

func parseTrusted(root *etree.Element, trusted map[*etree.Element][]byte) (*Document, error) {
	if whole := trusted[root]; whole != nil {
		return Parse(whole)
	}
	text := bytes.NewBufferString("<CPIX>")
	for _, list := range root.ChildElements() {
		if trusted[list] == nil && slices.Contains(usedLists, list.Tag) {
			return nil, errors.New("its " + list.Tag + " is not signed with a current certificate that ca_file vouches for")
		}
		text.Write(trusted[list])
	}
	text.WriteString("</CPIX>")
	return Parse(text.Bytes())
}
