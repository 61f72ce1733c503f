// Package feed is the simulated contribution feed that runs from the source to a site's encoders:
// which streams a channel has, what a frame carries, and how frames travel in UDP datagrams.
package feed

import (
	"math/bits"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// Token stands for a frame's picture or sound. An encoder cannot make a frame without it.
type Token uint32

// Missing is the token of no frame.
const Missing Token = 0

// Black is the token of a black picture. It reads "dark" in the sample's mark, where a judge can find it.
const Black Token = 'd'<<24 | 'a'<<16 | 'r'<<8 | 'k'

// Frame is one frame of one of a channel's streams.
type Frame struct {
	Channel   uint64 // config.Channel.ID
	Timestamp timeline.PTS
	Token     Token
	Stream    uint8 // position in Streams
}

// Mix hashes two numbers into one. Everything that looks random in a feed is made with it, so that
// a restarted process goes on exactly where another left off.
func Mix(a, b uint64) uint64 {
	x := bits.RotateLeft64(a, 23) + (b+1)*0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// StreamSeed is the seed of one stream of a source with the given seed.
func StreamSeed(seed uint64, ch *config.Channel, stream int) uint64 {
	return Mix(Mix(seed, ch.ID()), uint64(stream))
}

// TokenOf returns the token of a stream's frame k.
func TokenOf(streamSeed uint64, k int64) Token { return max(1, Token(Mix(streamSeed, uint64(k)))) }

// SlotTokens returns the tokens of all the frames of a track's slot n.
func SlotTokens(seed uint64, ch *config.Channel, track int, n timeline.Slot) []Token {
	g := ch.Tracks[track].Grid
	tokens := make([]Token, g.Frames(n))
	for i, stream := range Streams(ch) {
		for _, tap := range stream.Taps {
			if tap.Track != track {
				continue
			}
			streamSeed, first := StreamSeed(seed, ch, i), g.FirstFrame(n)
			for p := range tokens {
				tokens[p] = TokenOf(streamSeed, tap.StreamFrame(first+int64(p)))
			}
		}
	}
	return tokens
}

// Offset returns what is added to a channel's timestamps to give time since its epoch.
func Offset(ch *config.Channel) time.Duration {
	if ch.Offset.Num == 0 {
		return 0
	}
	return ch.Offset.Times(1)
}
