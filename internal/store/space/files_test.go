package space

import (
	"maps"
	"slices"
	"testing"
	"time"

	"lockstep/internal/store/medialog"
)

func in(file uint32) medialog.Location { return medialog.Location{First: file, File: file} }

func expectInUse(t *testing.T, fs *Files[int], room Room, want ...uint32) {
	t.Helper()
	numbers, _ := fs.InUse(room)
	if got := slices.Sorted(maps.Keys(numbers)); !slices.Equal(got, want) {
		t.Fatalf("files %v are in use; expected %v", got, want)
	}
}

func TestAFileStaysUntilItsLastCopyIsFreedForGood(t *testing.T) {
	var fs Files[int]
	across := medialog.Location{First: 1, File: 2}
	fs.Retain(0, across, 100, 0)
	fs.Retain(1, in(2), 100, 0)
	fs.Free(across, 100)
	expectInUse(t, &fs, Room{}, 1, 2)
	fs.Freed(across)
	expectInUse(t, &fs, Room{}, 2)
}

func TestKeptFilesAreNeitherDeletedNorEmptied(t *testing.T) {
	fs := Files[int]{KeptThrough: 2}
	fs.Retain(0, in(2), 1, 0)
	if _, known := fs.InUse(Room{}); known {
		t.Fatal("it names the files in use before any are listed")
	}
	room := Room{Spare: -1000, FileSize: 100, Files: map[uint32]int64{1: 100, 2: 100, 3: 100}}
	expectInUse(t, &fs, room, 1, 2)
	if unused, movable := fs.Garbage(room); unused != 100 || movable != 0 {
		t.Fatalf("%d bytes are unused and %d movable; expected only the third file's", unused, movable)
	}
	if number, found := fs.ToEmpty(room, time.Hour); found {
		t.Fatalf("it would empty file %d", number)
	}
}

func TestWhichFileIsEmptiedNext(t *testing.T) {
	const none = 0
	for name, c := range map[string]struct {
		room      Room
		outstayed time.Duration
		fixed     []uint32
		want      uint32
	}{
		"with room to spare":         {want: none},
		"one has outstayed":          {outstayed: time.Hour, want: 3},
		"only a half full one has":   {outstayed: time.Hour, fixed: []uint32{3}, want: none},
		"under pressure":             {room: Room{Spare: -1}, want: 3},
		"the emptiest cannot move":   {room: Room{Spare: -1}, fixed: []uint32{3}, want: 2},
		"the rest is too full":       {room: Room{Spare: -1}, fixed: []uint32{2, 3}, want: none},
		"unless uploads are refused": {room: Room{Spare: -1, Refusing: true}, fixed: []uint32{2, 3}, want: 1},
		"there is no room for more":  {room: Room{Spare: -1, Stuck: true}, want: none},
	} {
		var fs Files[int]
		c.room.Files = map[uint32]int64{}
		for number, needed := range map[uint32]uint32{1: 90, 2: 50, 3: 10} {
			c.room.Files[number] = 100
			fs.Retain(0, in(number), needed, 0)
		}
		for _, number := range c.fixed {
			fs.Fix(number)
		}
		if got, _ := fs.ToEmpty(c.room, c.outstayed); got != c.want {
			t.Errorf("%s: it would empty file %d; expected %d", name, got, c.want)
		}
	}
}

func TestAFileThatMovesHaveFilledIsNotEmptiedForItsPadding(t *testing.T) {
	var fs Files[int]
	room := Room{Spare: -1, Refusing: true, Files: map[uint32]int64{1: 100}}
	fs.Retain(0, in(1), 85, 0)
	fs.Retain(1, in(1), 5, 0)
	fs.Pack(in(1), 5)
	if _, found := fs.ToEmpty(room, 0); found {
		t.Fatal("it would move the same copies for ever")
	}
	fs.Free(in(1), 5)
	if _, found := fs.ToEmpty(room, 0); !found {
		t.Fatal("what has been freed since cannot be had back")
	}
}

func TestAMovedCopyDoesNotKeepItsNewFileWaiting(t *testing.T) {
	var fs Files[int]
	room := Room{Files: map[uint32]int64{1: 100}}
	fs.Retain(0, in(1), 10, time.Hour)
	fs.Retain(1, in(1), 1, time.Hour)
	fs.Pack(in(1), 1)
	if _, found := fs.ToEmpty(room, 0); found {
		t.Fatal("it would move a copy that is about to expire")
	}
	fs.Free(in(1), 10)
	if _, found := fs.ToEmpty(room, 0); !found {
		t.Fatal("the file stays for a copy that was moved before")
	}
}
