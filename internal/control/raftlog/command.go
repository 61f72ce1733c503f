package raftlog

import (
	"encoding/binary"
	"errors"
	"time"

	"lockstep/internal/base/codec"
)

const (
	commandVersion = 1
	maxID          = 128
	// commandHead is the version, and then the time, which the leader fills in.
	commandHead = 1 + 8
	maxCommand  = MaxProposal + 1<<10
)

type commandKind uint8

const (
	changeCommand  commandKind = iota // for the state machine
	barrierCommand                    // changes nothing; whoever sees its own knows that it is up to date; its data is its proposer's position
	forkCommand                       // raises the alarm for a fork, and is a change too if it has data
	clearCommand                      // ends the alarms for forks
)

// command is the content of one Raft entry.
type command struct {
	kind commandKind
	time time.Time
	id   string
	node string // that had the fork
	data []byte
}

func (c *command) code(coder *codec.Coder) {
	codec.Uint(coder, &c.kind)
	codec.Bytes(coder, &c.id)
	codec.Bytes(coder, &c.node)
	codec.Bytes(coder, &c.data)
	coder.Check(c.kind <= clearCommand && len(c.id) <= maxID, "a command")
}

func (c command) encode() []byte {
	coder := codec.Coder{Buf: make([]byte, commandHead, commandHead+len(c.data)+2*maxID)}
	coder.Buf[0] = commandVersion
	c.code(&coder)
	return coder.Buf
}

// stamped returns a copy of an encoded command with its time set.
func stamped(encoded []byte, now time.Time) []byte {
	head := binary.BigEndian.AppendUint64([]byte{encoded[0]}, uint64(now.UnixNano()))
	return append(head, encoded[commandHead:]...)
}

func decodeCommand(encoded []byte) (command, error) {
	if len(encoded) < commandHead || encoded[0] != commandVersion {
		return command{}, errors.New("the entry is not of a version that this release knows")
	}
	c := command{time: time.Unix(0, int64(binary.BigEndian.Uint64(encoded[1:]))).UTC()}
	coder := codec.Reader(encoded[commandHead:])
	c.code(coder)
	return c, coder.Err()
}
