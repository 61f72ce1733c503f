package subtitle

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"strings"
)

const (
	namespace     = "http://www.w3.org/ns/ttml"
	documentStart = `<?xml version="1.0" encoding="UTF-8"?>` + "\n" + `<tt xmlns="` + namespace + `" xml:lang=""><body><div>`
	documentEnd   = "</div></body></tt>"
	blankDocument = documentStart + documentEnd
)

// escaper keeps plain words from being read as markup, in either codec.
var escaper = strings.NewReplacer("&", "&amp;", "<", "&lt;", ">", "&gt;")

func document(begin, end, words string) []byte {
	return fmt.Appendf(nil, `%s<p begin="%s" end="%s">%s</p>%s`, documentStart, begin, end, escaper.Replace(words), documentEnd)
}

// checkDocument demands one well-formed TTML document. Players parse it as it is, and some stop the
// pictures too when they cannot.
func checkDocument(data []byte) error {
	decoder, depth, roots := xml.NewDecoder(bytes.NewReader(data)), 0, 0
	for {
		token, err := decoder.Token()
		switch {
		case errors.Is(err, io.EOF) && roots == 1:
			return nil
		case errors.Is(err, io.EOF):
			return fmt.Errorf("an IMSC sample has %d documents; expected one", roots)
		case err != nil:
			return fmt.Errorf("an IMSC sample is not XML in UTF-8 (images are not carried): %w", err)
		}
		switch token := token.(type) {
		case xml.Directive:
			return errors.New("an IMSC sample has a document type declaration")
		case xml.EndElement:
			depth--
		case xml.StartElement:
			if depth++; depth > 1 {
				continue
			}
			if roots++; token.Name != (xml.Name{Space: namespace, Local: "tt"}) {
				return fmt.Errorf("an IMSC sample's root is %.40q; expected tt, in the namespace %s", token.Name.Local, namespace)
			}
		}
	}
}
