package cpix

import (
	"bytes"
	"crypto"
	"crypto/x509"
	"encoding/xml"
	"errors"
	"slices"
	"strings"

	"github.com/beevik/etree"
)

// This file checks one XML signature. CPIX puts all signatures last, beside the lists that they sign.

const (
	canonicalXML   = "http://www.w3.org/TR/2001/REC-xml-c14n-20010315"
	canonicalXML11 = "http://www.w3.org/2006/12/xml-c14n11"
	exclusiveXML   = "http://www.w3.org/2001/10/xml-exc-c14n"
	// withComments may follow each of those, after a "#".
	withComments = "WithComments"

	envelopedSignature = "http://www.w3.org/2000/09/xmldsig#enveloped-signature"
)

// form is one kind of canonical XML.
type form struct {
	exclusive bool
	inherited []string // the attributes that an element takes from those around it, besides namespaces
}

// CPIX prescribes Canonical XML, SHA-512 and RSA. The others are signing tools' usual defaults.
var (
	forms = map[string]form{
		canonicalXML:   {inherited: []string{"xml:lang", "xml:space", "xml:base", "xml:id"}},
		canonicalXML11: {inherited: []string{"xml:lang", "xml:space", "xml:base"}},
		exclusiveXML:   {exclusive: true},
	}
	digests = map[string]crypto.Hash{
		"http://www.w3.org/2001/04/xmlenc#sha256": crypto.SHA256,
		"http://www.w3.org/2001/04/xmlenc#sha512": crypto.SHA512,
	}
	signatureMethods = map[string]x509.SignatureAlgorithm{
		"http://www.w3.org/2001/04/xmldsig-more#rsa-sha256": x509.SHA256WithRSA,
		"http://www.w3.org/2001/04/xmldsig-more#rsa-sha512": x509.SHA512WithRSA,
	}

	errAltered     = errors.New("a signature does not fit, so it has been altered since it was signed")
	errUncheckable = errors.New("a signature cannot be checked: it must have its certificate, sign the document or its lists, and use Canonical XML, RSA, and SHA-512 or SHA-256")
)

type method struct {
	Algorithm string `xml:"Algorithm,attr"`
	Inclusive struct {
		Prefixes string `xml:"PrefixList,attr"`
	} `xml:"InclusiveNamespaces"`
}

type reference struct {
	URI          string   `xml:"URI,attr"`
	Transforms   []method `xml:"Transforms>Transform"`
	DigestMethod method
	DigestValue  string
}

// signature is what a signer has signed.
type signature struct {
	SignatureMethod method
	References      []reference `xml:"Reference"`

	signer *x509.Certificate
	chain  *x509.CertPool
}

// readSignature checks a Signature element against the certificates in it, but not its references.
func readSignature(element *etree.Element) (*signature, error) {
	named, value := element.FindElement("SignedInfo/CanonicalizationMethod"), element.SelectElement("SignatureValue")
	if named == nil || value == nil {
		return nil, errUncheckable
	}
	how := method{Algorithm: named.SelectAttrValue("Algorithm", "")}
	if inclusive := named.SelectElement("InclusiveNamespaces"); inclusive != nil {
		how.Inclusive.Prefixes = inclusive.SelectAttrValue("PrefixList", "")
	}
	s := &signature{chain: x509.NewCertPool()}
	signed, err := how.canonical(named.Parent(), nil)
	certificates := element.FindElements("KeyInfo/X509Data/X509Certificate")
	if err != nil || xml.Unmarshal(signed, s) != nil || signatureMethods[s.SignatureMethod.Algorithm] == 0 || len(certificates) == 0 {
		return nil, errUncheckable
	}
	proof, _ := decode(value.Text())
	for _, coded := range certificates {
		der, _ := decode(coded.Text())
		certificate, err := x509.ParseCertificate(der)
		if err != nil {
			return nil, errUncheckable
		}
		s.chain.AddCert(certificate)
		if certificate.CheckSignature(signatureMethods[s.SignatureMethod.Algorithm], signed, proof) == nil {
			s.signer = certificate
		}
	}
	if s.signer == nil {
		return nil, errAltered
	}
	return s, nil
}

func (s *signature) isBy(signers *x509.CertPool) bool {
	_, err := s.signer.Verify(x509.VerifyOptions{Roots: signers, Intermediates: s.chain, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}})
	return err == nil
}

// check returns the element that a reference of the Signature own names, and the bytes that were signed of it.
func (ref reference) check(root, own *etree.Element) (target *etree.Element, signed []byte, err error) {
	candidates := append([]*etree.Element{root}, root.ChildElements()...)
	i := slices.IndexFunc(candidates, ref.names)
	digest, known := digests[ref.DigestMethod.Algorithm]
	if i < 0 || !known {
		return nil, nil, errUncheckable
	}
	target = candidates[i]
	how := method{Algorithm: canonicalXML}
	var omitted *etree.Element
	for _, transform := range ref.Transforms {
		if transform.Algorithm == envelopedSignature {
			omitted = own
		} else {
			how = transform
		}
	}
	if !strings.HasPrefix(ref.URI, "#xpointer(") { // no other reference within the document selects comments
		how.Algorithm = strings.TrimSuffix(how.Algorithm, withComments)
	}
	if signed, err = how.canonical(target, omitted); err != nil {
		return nil, nil, errUncheckable
	}
	if ref.URI == "" {
		signed = amidInstructions(root, signed)
	}
	hash := digest.New()
	hash.Write(signed)
	if stated, _ := decode(ref.DigestValue); !bytes.Equal(stated, hash.Sum(nil)) {
		return nil, nil, errAltered
	}
	return target, signed, nil
}

// names reports whether the reference is to an element. One to the whole document fits any, and the root is tried first.
func (ref reference) names(e *etree.Element) bool {
	id := e.SelectAttrValue("id", "")
	return slices.Contains([]string{"", "#" + id, "#xpointer(id('" + id + "'))", `#xpointer(id("` + id + `"))`}, ref.URI)
}

// canonical returns an element's canonical form, less one element within it.
func (m method) canonical(e, omitted *etree.Element) ([]byte, error) {
	name, comments := strings.CutSuffix(m.Algorithm, withComments)
	form, known := forms[strings.TrimSuffix(name, "#")]
	if !known {
		return nil, errUncheckable
	}
	w := canonicalWriter{form: form, comments: comments, omitted: omitted}
	for prefix := range strings.FieldsSeq(m.Inclusive.Prefixes) {
		w.inclusive = append(w.inclusive, strings.TrimPrefix(prefix, "#default"))
	}
	return w.write(e), nil
}
