// Command master drives a DNP3 master that is not ours, for bench/orders. It is a module of its own,
// so that its library, which is under the GPL, is in none of the product's programs.
//
// Its argument is the outstation's address. Each line of its input is "poll", or else "on", "off" or "direct" and some outputs.
// It answers with "done" and their statuses. For each binary input that it hears of, it prints "point", the index, the value, the flags, and any time in milliseconds.
package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"time"

	dnp3 "github.com/dscsystems/go-dnp3"
	"github.com/dscsystems/go-dnp3/channel"
	"github.com/dscsystems/go-dnp3/master"
)

type printer struct{ master.NopHandler }

func (printer) HandleBinary(info master.HeaderInfo, values []dnp3.Indexed[dnp3.Binary]) {
	for _, v := range values {
		var at int64
		if info.IsEvent() {
			at = v.Value.Time.Time.UnixMilli()
		}
		fmt.Println("point", v.Index, v.Value.Value, uint8(v.Value.Flags.Clear(dnp3.StateBit)), at)
	}
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("give the outstation's address")
	}
	ctx := context.Background()
	session := master.New(master.Config{
		LocalAddr: 1, RemoteAddr: 10, ResponseTimeout: time.Minute, IntegrityOnStartup: true, DisableUnsolOnStartup: true, UnsolClassMask: dnp3.Class123,
	}, printer{})
	go func() { log.Fatal(session.Run(ctx, channel.TCPClient(os.Args[1], channel.DefaultRetry))) }()
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		verb, outputs, _ := strings.Cut(lines.Text(), " ")
		result, err := obey(ctx, session, verb, strings.Fields(outputs))
		if err != nil && len(result.Statuses) == 0 {
			log.Fatal(err)
		}
		answer := []any{"done"}
		for _, status := range result.Statuses {
			answer = append(answer, int(status))
		}
		fmt.Println(answer...)
	}
}

func obey(ctx context.Context, session *master.Session, verb string, outputs []string) (master.CommandResult, error) {
	latch := master.LatchOn
	if verb == "off" {
		latch = master.LatchOff
	}
	var commands []master.Command
	for _, output := range outputs {
		index, err := strconv.ParseUint(output, 10, 16)
		if err != nil {
			return master.CommandResult{}, err
		}
		commands = append(commands, latch(uint16(index)))
	}
	switch verb {
	case "poll":
		return master.CommandResult{}, session.IntegrityPoll(ctx)
	case "direct":
		return session.DirectOperate(ctx, commands...)
	}
	return session.SelectAndOperate(ctx, commands...)
}
