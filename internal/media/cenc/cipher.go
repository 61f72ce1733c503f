package cenc

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
)

// sampleCipher encrypts samples in place. mp4ff's expands the key again for each sample, and sets up a
// call of CBC for each block; see journal/encryption-in-packagers.md.
type sampleCipher struct {
	block cipher.Block
	iv    []byte
}

func newSampleCipher(key Key) sampleCipher {
	block, _ := aes.NewCipher(key.Secret[:]) // any 16 bytes are a key
	return sampleCipher{block, key.IV[:]}
}

func (c sampleCipher) encrypt(sample []byte, runs subsamples) {
	if runs == nil {
		c.chain(sample, aes.BlockSize)
	}
	for _, run := range runs {
		sample = sample[run.BytesOfClearData:]
		c.chain(sample[:run.BytesOfProtectedData], (encryptedBlocks+skippedBlocks)*aes.BlockSize)
		sample = sample[run.BytesOfProtectedData:]
	}
}

// chain encrypts the whole blocks that start every stride bytes, in CBC mode from the IV.
func (c sampleCipher) chain(data []byte, stride int) {
	last := c.iv
	for at := 0; at+aes.BlockSize <= len(data); at += stride {
		block := data[at : at+aes.BlockSize]
		subtle.XORBytes(block, block, last)
		c.block.Encrypt(block, block)
		last = block
	}
}
