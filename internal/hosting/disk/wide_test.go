package disk

import (
	"encoding/hex"
	"fmt"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// fill gives each store a long blob, so that together they would not fit in writerReserve.
func (p *process) fill() (long string) {
	long = strings.Repeat("x", 2*writerReserve/len(p.stores))
	for i := range p.stores {
		p.write(i, long)
	}
	for range 2 { // so that each file has them all
		p.now.Add(int64(tailWindow))
		p.write(0, long)
	}
	return long
}

func TestALargeProcessSeldomWritesAllItsStates(t *testing.T) {
	inProcess(t, 70, func(p *process) {
		long, slots := p.fill(), p.w.store.number
		for i := range 200 {
			p.write(i%len(p.stores), fmt.Sprint(i, long))
		}
		require.Equal(p, slots, p.w.store.number)
		p.kill()
		p.has(199%len(p.stores), fmt.Sprint(199, long))
		p.boot()
		require.Empty(p, p.stores[199%len(p.stores)].Doubt())
	})
}

func TestACutInTheTailOfAWiderFileShows(t *testing.T) {
	inProcess(t, 70, func(p *process) {
		p.fill()
		end, file := p.w.store.tail.end, p.newestWrites()
		p.write(0, "last")
		p.kill()
		require.Greater(p, end, writerReserve)
		require.NoError(p, os.Truncate(file, int64(end)))
		found, err := Read(p.folder(0))
		require.NoError(p, err)
		require.ErrorContains(p, found.Lost, p.writes())
	})
}

func TestALossOfPowerJustAfterAFileIsWidenedLosesNothing(t *testing.T) {
	inProcess(t, 2, func(p *process) {
		p.write(0, "1")
		p.w.store.widen(4 * writerReserve)
		require.Contains(p, p.w.store.sizes, 4*writerReserve)
		p.kill()
		p.has(0, "1")
		p.boot()
		p.write(1, "2")
		p.kill()
		p.has(0, "1")
		p.has(1, "2")
	})
}

func TestAWiderFilesSizeIsStoredAsItsSample(t *testing.T) {
	require.Equal(t, "0200000000002000000100", hex.EncodeToString(append(sizeHead(2*writerReserve), new(entries).encode(nil)...)))
}

func TestAfterAPauseAPreparedWriterOnlyAddsToItsTail(t *testing.T) {
	inProcess(t, 2, func(p *process) {
		p.write(0, "1")
		p.now.Add(int64(tailWindow))
		time.Sleep(tailWindow)
		before := p.w.store.number
		p.w.Prepare()
		synctest.Wait()
		require.Equal(p, before+1, p.w.store.number)
		p.write(0, "2")
		require.Equal(p, before+1, p.w.store.number)
		p.kill()
		p.has(0, "2")
	})
}

func TestAWriterWhoseTailHasRoomIsNotWidened(t *testing.T) {
	inProcess(t, 10, func(p *process) {
		for i := range p.stores {
			p.now.Add(int64(tailWindow))
			p.write(i, strings.Repeat("x", largestShared-1024))
		}
		require.Equal(p, [2]int{writerReserve, writerReserve}, p.w.store.sizes)
	})
}

func TestAWriterWhoseStatesLeaveALongTailIsNotWidenedWhenThatRunsFull(t *testing.T) {
	inProcess(t, 16, func(p *process) {
		long := strings.Repeat("x", writerReserve/5/len(p.stores))
		for i := range p.stores {
			p.write(i, long)
		}
		for first := p.w.store.number; p.w.store.number < first+3; {
			p.write(0, long)
		}
		require.Equal(p, [2]int{writerReserve, writerReserve}, p.w.store.sizes)
	})
}

// After a doubt both files are written in turn, and a kill can come between.
func TestNoFileOfAWriterEverHasTheOthersSize(t *testing.T) {
	inProcess(t, 1, func(p *process) {
		p.w.store.widen(2 * writerReserve)
		p.w.store.doubt = "another program has touched it"
		var trusts []trust
		p.onWritersSync(func() error {
			found, err := readShared(p.writes())
			trusts = append(trusts, found.trust())
			return err
		})
		p.now.Add(int64(tailWindow))
		p.write(0, "1")
		require.Equal(p, []trust{trustWhole, trustWhole}, trusts)
	})
}
