package dnp3

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (r *room) redial() {
	r.hangUp()
	r.dial()
}

func TestEventsOutlastAConnectionAndARetryIsUnchanged(t *testing.T) {
	inRoom(t, func(r *room) {
		r.ask(0, write, groupIndications, 1, range8, 7, 7, 0)
		r.ask(1, enableUnsolicited, allEvents...)
		r.redial()
		r.set(1, Bit{true, Good})
		first := r.hear()
		require.NotEmpty(r, first[responseHeader:])
		r.set(1, Bit{false, Good})
		require.Equal(r, first, r.hear())
		r.redial()
		require.Equal(r, first, r.hear())
		require.NoError(r, r.master.send(confirmationOf(first[0])))
		require.Equal(r, first[0]+1, r.hear()[0])

		began := time.Now()
		r.ask(2, disableUnsolicited, allEvents...)
		require.NotEmpty(r, r.ask(3, read, allEvents...)[responseHeader:])
		require.Zero(r, time.Since(began), "the poll waited for a confirmation that is no longer owed")
	})
}

func TestARestartIsAnnouncedUntilThatIsConfirmed(t *testing.T) {
	inRoom(t, func(r *room) {
		for range 2 {
			require.Equal(r, []byte{0xf0, 130, 0x80, 0}, r.hear())
		}
		r.send(unsolicited, confirm)
		time.Sleep(time.Minute)
		require.Equal(r, []byte{0xc1, 129, 0x80, 0}, r.ask(1, read, allEvents...))
	})
}

func TestARepeatedOperateGetsItsAnswerOnTheNextConnection(t *testing.T) {
	inRoom(t, func(r *room) {
		off := crob(3, latchOff, 1)
		require.Zero(r, r.status(1, selectControl, off))
		require.Zero(r, r.status(2, operate, off))
		r.redial()
		require.Zero(r, r.status(2, operate, off))
		require.Len(r, r.operated, 1)
	})
}
