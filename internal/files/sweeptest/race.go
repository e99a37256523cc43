//go:build race

package sweeptest

func init() { racing = true }
