package keysource

import (
	"testing"

	"lockstep/internal/plan/config"
	"lockstep/test/openbug"
)

func TestAFileWhoseSignatureIsWrongIsRefused(t *testing.T) {
	const signature = `<Signature xmlns="http://www.w3.org/2000/09/xmldsig#"><SignedInfo><Reference URI=""><DigestValue>AAAA</DigestValue></Reference></SignedInfo>
		<SignatureValue>AAAA</SignatureValue></Signature>`
	unchanged := func(text string) string { return text }
	if _, err := fromFile(t, config.ClearKey, rules("<VideoFilter/>"), unchanged); err != nil {
		t.Fatal(err)
	}
	if _, err := fromFile(t, config.ClearKey, rules("<VideoFilter/>")+signature, unchanged); err == nil {
		openbug.Expect(t, "cpix-signatures-unchecked", "are used").Error("its keys are used")
	}
}
