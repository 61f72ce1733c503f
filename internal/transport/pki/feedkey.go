package pki

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/pem"
)

// feedKeyBlock holds a key of sha256.Size bytes and then the name of its site.
const feedKeyBlock = "LOCKSTEP FEED KEY V1"

func encodeFeedKey(secret []byte, site string) []byte {
	mac := hmac.New(sha256.New, secret)
	mac.Write([]byte(site))
	return encodeBlock(feedKeyBlock, append(mac.Sum(nil), site...))
}

func decodeFeedKeys(text []byte) map[string][]byte {
	keys := map[string][]byte{}
	for _, block := range decodeBlocks(text, feedKeyBlock) {
		if len(block) > sha256.Size {
			keys[string(block[sha256.Size:])] = block[:sha256.Size]
		}
	}
	return keys
}

func encodeBlock(kind string, content []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: content})
}

// decodeBlocks returns the content of every PEM block of one kind, in order.
func decodeBlocks(text []byte, kind string) [][]byte {
	var found [][]byte
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == kind {
			found = append(found, block.Bytes)
		}
	}
	return found
}
