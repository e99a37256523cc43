package mms

import (
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// withMembers connects to a server whose control has enhanced security, and requests that are changed as given.
func withMembers(t *testing.T, change func(prefix string, usual Variable) []Variable) *Client {
	s := &Server{Domain: "LD", Refresh: func() {}, Model: SelectedEnhanced, Arm: func() {}}
	s.AddControl("GGIO1", "SPCSO1", func() error { return nil })
	var changed []Variable
	for _, v := range s.Variables {
		changed = append(changed, change(v.Item[:strings.LastIndex(v.Item, "$")], v)...)
	}
	s.Variables = changed
	near, far := net.Pipe()
	go func() { _ = s.Serve(far) }()
	t.Cleanup(func() { _ = near.Close() })
	client, err := Open(near, Options{Address: UsualAddress(), Timeout: 5 * time.Second, Notify: func(error) {}})
	require.NoError(t, err)
	return client
}

func TestAControlIsSentTheMembersThatItHas(t *testing.T) {
	for name, c := range map[string]struct {
		member string
		as     func(prefix string, usual Variable) []Variable
		want   []Type
	}{
		"operTm": {
			"$ctlVal", func(in string, v Variable) []Variable { return []Variable{v, {Item: in + "$operTm", Type: Time}} },
			[]Type{Boolean, Time, structure, Unsigned, Time, Boolean, Bits},
		},
		"no ctlNum": {
			"$ctlNum", func(string, Variable) []Variable { return nil },
			[]Type{Boolean, structure, Time, Boolean, Bits},
		},
		"the first edition's T": {
			"$T", func(_ string, v Variable) []Variable { return []Variable{{Item: v.Item, Type: BinaryTime, Size: 1}} },
			[]Type{Boolean, structure, Unsigned, BinaryTime, Boolean, Bits},
		},
	} {
		t.Run(name, func(t *testing.T) {
			client := withMembers(t, func(prefix string, v Variable) []Variable {
				if strings.HasSuffix(v.Item, c.member) {
					return c.as(prefix, v)
				}
				return []Variable{v}
			})
			o, err := client.Prepare(control)
			require.NoError(t, err)
			var sent []Type
			for _, value := range children(o.request(o.members)) {
				sent = append(sent, Type(tagOf(value)))
			}
			require.Equal(t, c.want, sent)
			require.NoError(t, o.Cancel())
			require.NoError(t, operate(client))
		})
	}
}

// A later time would have the server hold the control until then, long past the write bound.
func TestAControlIsNeverPutOff(t *testing.T) {
	o := Operation{began: time.Now()}
	require.Equal(t, make([]byte, 8), content(child(o.request([]member{{"operTm", Time}}), 0)))
}

func TestAControlThatTakesANumberIsRefusedBeforeItIsSelected(t *testing.T) {
	client := withMembers(t, func(_ string, v Variable) []Variable {
		if strings.HasSuffix(v.Item, "$ctlVal") {
			v.Type, v.Size = Integer, 32
		}
		return []Variable{v}
	})
	_, err := client.Prepare(control)
	require.ErrorContains(t, err, `has a member "ctlVal" of type 0x85`)
}

func TestATypeThatIsTurnedDownIsAskedForAgain(t *testing.T) {
	client := withMembers(t, func(_ string, v Variable) []Variable { return []Variable{v} })
	client.types[control] = controlType{SelectedEnhanced, usualMembers[1:]}
	require.ErrorIs(t, operate(client), TypeInconsistent)
	require.NoError(t, operate(client))
}

func TestTheFirstEditionsTimeCountsFrom1984(t *testing.T) {
	want := slices.Concat([]byte{0, 0, 0x05, 0xdc}, []byte{0x01, 0x6e})
	require.Equal(t, want, content(binaryTime(time.Date(1985, time.January, 1, 0, 0, 1, 5e8, time.UTC))))
}
