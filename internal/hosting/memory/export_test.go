package memory

import "github.com/epochrelay/epochrelay/internal/hosting/disk"

const FirstMemoryFile, MemoryPrefix = firstMemoryFile, memoryPrefix

var LeaveFirstVersion, SlotIn = leaveFirstVersion, slotIn

func Reopen(folder string, blob []byte) (*disk.Store, error) {
	return StoreIn(folder).reopen(blob)
}

func StoreIn(folder string) *Store { return &Store{folder: folder} }
