package keysource

import (
	"crypto"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha512"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"math/big"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/uuid"

	"lockstep/internal/plan/config"
	"lockstep/internal/protect/cpix"
	"lockstep/internal/protocol/presentation"
)

func TestAFileWhoseSignatureIsWrongIsRefused(t *testing.T) {
	const signature = `<Signature xmlns="http://www.w3.org/2000/09/xmldsig#"><SignedInfo><Reference URI=""><DigestValue>AAAA</DigestValue></Reference></SignedInfo>
		<SignatureValue>AAAA</SignatureValue></Signature>`
	unchanged := func(text string) string { return text }
	if _, err := fromFile(t, config.ClearKey, rules("<VideoFilter/>"), unchanged); err != nil {
		t.Fatal(err)
	}
	if _, err := fromFile(t, config.ClearKey, rules("<VideoFilter/>")+signature, unchanged); err == nil {
		t.Error("its keys are used")
	}
}

type signer struct {
	key         *rsa.PrivateKey
	certificate []byte
}

func newSigner() (s signer) {
	s.key, _ = rsa.GenerateKey(rand.Reader, 1024)
	template := &x509.Certificate{SerialNumber: big.NewInt(0x7a7a7a7a), NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(time.Hour)}
	s.certificate, _ = x509.CreateCertificate(rand.Reader, template, template, s.key.Public(), s.key)
	return s
}

func (s signer) caFile() string {
	return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: s.certificate}))
}

// sign returns the Signature of text that is canonical already, so that it owes nothing to the code under test.
func (s signer) sign(uri, canonical string) string {
	return s.signAs("http://www.w3.org/2006/12/xml-c14n11", "", "", uri, canonical)
}

// signAs is sign with a form of canonical XML, the attributes that SignedInfo inherits in it, and a comment to sign with that.
func (s signer) signAs(form, inherited, comment, uri, canonical string) string {
	const namespace = ` xmlns="http://www.w3.org/2000/09/xmldsig#"`
	digest, transforms := sha512.Sum512([]byte(canonical)), ""
	if uri == "" {
		transforms = `<Transform Algorithm="http://www.w3.org/2000/09/xmldsig#enveloped-signature"></Transform>`
	}
	if comment != "" {
		transforms += `<Transform Algorithm="` + form + `"></Transform>`
	}
	if transforms != "" {
		transforms = "<Transforms>" + transforms + "</Transforms>"
	}
	info := comment + `<CanonicalizationMethod Algorithm="` + form + `"></CanonicalizationMethod>` +
		`<SignatureMethod Algorithm="http://www.w3.org/2001/04/xmldsig-more#rsa-sha512"></SignatureMethod><Reference URI="` + uri + `">` + transforms +
		`<DigestMethod Algorithm="http://www.w3.org/2001/04/xmlenc#sha512"></DigestMethod><DigestValue>` + encode(string(digest[:])) + `</DigestValue></Reference></SignedInfo>`
	digest = sha512.Sum512([]byte("<SignedInfo" + namespace + inherited + ">" + info))
	value, _ := rsa.SignPKCS1v15(rand.Reader, s.key, crypto.SHA512, digest[:])
	return "<Signature" + namespace + "><SignedInfo>" + info + "<SignatureValue>" + encode(string(value)) + "</SignatureValue>" +
		"<KeyInfo><X509Data><X509Certificate>" + encode(string(s.certificate)) + "</X509Certificate></X509Data></KeyInfo></Signature>"
}

const cpixNamespace = ` xmlns="urn:dashif:org:cpix"`

func keyList(namespace string, id uuid.UUID) string {
	return fmt.Sprintf(`<ContentKeyList%s id="keys"><ContentKey kid="%s"><Data><Secret><PlainValue>%s</PlainValue></Secret></Data></ContentKey></ContentKeyList>`,
		namespace, id, encode(string(id[:])))
}

func cpixOf(elements ...string) string {
	return "<CPIX" + cpixNamespace + ">" + strings.Join(elements, "") + "</CPIX>"
}

func TestAFileIsUsedOnlyAsItsSignerLeftIt(t *testing.T) {
	vendor, stranger := newSigner(), newSigner()
	keys, otherKeys, padding := keyList("", uuid.UUID{1}), keyList("", uuid.UUID{2}), strings.Repeat("<Note></Note>", 2000)
	ofList, ofWhole := vendor.sign("#keys", keyList(cpixNamespace, uuid.UUID{1})), vendor.sign("", cpixOf(keys))
	const canonical, english, style = "http://www.w3.org/TR/2001/REC-xml-c14n-20010315", ` xml:lang="en"`, `<?style a?>`
	commented := func(form string) string {
		return cpixOf(keys, "<!-- unsigned -->", vendor.signAs(form+"#WithComments", "", "<!-- signed -->", "", cpixOf(keys)))
	}
	listInEnglish := strings.Replace(keyList(cpixNamespace, uuid.UUID{1}), `id="keys"`, `id="keys"`+english, 1)
	inEnglish := strings.Replace(cpixOf(keys, vendor.signAs(canonical, english, "", "#keys", listInEnglish)), ">", english+">", 1)
	styled := cpixOf(keys, vendor.sign("", style+"\n"+cpixOf(keys)+"\n<?end?>")) + "<?end?>"
	byPointer := vendor.sign("#xpointer(id('keys'))", keyList(cpixNamespace, uuid.UUID{1}))
	const used, altered, unsigned = "<nil>", "has been altered", "is not signed"
	for name, c := range map[string]struct{ text, plainly, withCAFile string }{
		"unsigned":                {cpixOf(keys), used, unsigned},
		"signed whole":            {cpixOf(keys, ofWhole), used, used},
		"signed by list":          {cpixOf(keys, ofList), used, used},
		"signed both ways":        {cpixOf(keys, ofList, vendor.sign("", cpixOf(keys, ofList))), used, used},
		"long":                    {cpixOf(keys, padding, vendor.sign("", cpixOf(keys, padding))), used, used},
		"spelled otherwise":       {cpixOf(strings.ReplaceAll(keys, `"`, "'"), "<!-- note -->", ofWhole), used, used},
		"with comments":           {commented(canonical), used, used},
		"exclusive with comments": {commented("http://www.w3.org/2001/10/xml-exc-c14n"), used, used},
		"with a language":         {inEnglish, used, used},
		"with instructions":       {`<?xml version="1.0"?>` + style + styled, used, used},
		"with other line ends":    {"<?a b\r\n c\rd?>\r\n" + cpixOf(keys, vendor.sign("", "<?a b\n c\nd?>\n"+cpixOf(keys))), used, used},
		"by a pointer":            {cpixOf(keys, byPointer), used, used},
		"altered, by a pointer":   {cpixOf(otherKeys, byPointer), altered, altered},
		"less an instruction":     {styled, altered, altered},
		"signed by another":       {cpixOf(keys, stranger.sign("", cpixOf(keys))), used, unsigned},
		"altered whole":           {cpixOf(otherKeys, ofWhole), altered, altered},
		"altered list":            {cpixOf(otherKeys, ofList), altered, altered},
		"altered signature":       {cpixOf(keys, strings.Replace(ofList, "#keys", "", 1)), altered, altered},
		"with unsigned rules":     {cpixOf(keys, rules(""), ofList), used, unsigned},
	} {
		var sources Sources
		cluster := clusterWith(t, config.KeyServer{})
		put(t, cluster, "keys.xml", c.text)
		put(t, cluster, "vendor.pem", vendor.caFile())
		put(t, cluster, "empty.pem", "")
		for caFile, want := range map[string]string{"": c.plainly, "vendor.pem": c.withCAFile, "empty.pem": "no certificate"} {
			cluster.KeyServers[channel.Protect.Keys] = config.KeyServer{CPIX: "keys.xml", CAFile: caFile, Systems: []config.DRM{config.ClearKey}}
			_, err := sources.Fetch(t.Context(), cluster, presentation.KeyRequest{Channel: channel, From: 100, To: 130}, wrappingKey)
			if !strings.Contains(fmt.Sprint(err), want) {
				t.Errorf("%s, with ca_file %q: got %v, want %s", name, caFile, err, want)
			}
		}
	}
}

func TestASignersSerialNumberMayBeNegative(t *testing.T) {
	vendor, keys := newSigner(), keyList("", uuid.UUID{1})
	vendor.certificate = []byte(strings.Replace(string(vendor.certificate), "\x7a\x7a\x7a\x7a", "\xfa\x7a\x7a\x7a", 1))
	if _, err := cpix.ParseSigned([]byte(cpixOf(keys, vendor.sign("", cpixOf(keys)))), nil); err != nil {
		t.Error(err)
	}
}

func TestAFileIsUsedOnceItsSignersCertificateIsValid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		vendor := newSigner()
		template := &x509.Certificate{NotBefore: time.Now().Add(time.Minute), NotAfter: time.Now().Add(time.Hour)}
		var err error
		if vendor.certificate, err = x509.CreateCertificate(rand.Reader, template, template, vendor.key.Public(), vendor.key); err != nil {
			t.Fatal(err)
		}
		var sources Sources
		cluster := clusterWith(t, config.KeyServer{CPIX: "keys.xml", CAFile: "vendor.pem", Systems: []config.DRM{config.ClearKey}})
		keys := keyList("", uuid.UUID{1})
		put(t, cluster, "keys.xml", cpixOf(keys, vendor.sign("", cpixOf(keys))))
		put(t, cluster, "vendor.pem", vendor.caFile())
		for _, isValid := range []bool{false, true} {
			_, err = sources.Fetch(t.Context(), cluster, presentation.KeyRequest{Channel: channel, From: 100, To: 130}, wrappingKey)
			if (err == nil) != isValid {
				t.Errorf("the certificate is valid: %t; got %v", isValid, err)
			}
			time.Sleep(2 * time.Minute)
		}
	})
}

func FuzzSignedFile(f *testing.F) {
	vendor, id := newSigner(), uuid.UUID{1}
	signers, _ := certificates(vendor.caFile())
	f.Add(cpixOf(keyList("", id), vendor.sign("#keys", keyList(cpixNamespace, id))))
	f.Add(cpixOf(keyList("", id), vendor.sign("", cpixOf(keyList("", id)))))
	f.Fuzz(func(t *testing.T, text string) {
		d, err := cpix.ParseSigned([]byte(text), signers)
		if err == nil && len(d.Keys) > 0 && (len(d.Keys) > 1 || d.Keys[0] != cpix.ContentKey{ID: id.String(), Value: encode(string(id[:]))}) {
			t.Errorf("it gives keys that were never signed: %v", d.Keys)
		}
	})
}
