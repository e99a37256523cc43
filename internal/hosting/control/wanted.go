package control

import "context"

type wantedKey struct{}

// WithWanted gives an order a way to tell whether it may still go to a node. An order can wait long for readings
// first, and meanwhile its client may have given it up, and given the opposite.
func WithWanted(ctx context.Context, wanted func() bool) context.Context {
	return context.WithValue(ctx, wantedKey{}, wanted)
}

// wanted is asked just before an order draws its number.
func wanted(ctx context.Context) bool {
	ask, ok := ctx.Value(wantedKey{}).(func() bool)
	return !ok || ask()
}

func unwanted(name string) error {
	return Refuse(Unreachable, "a later order about %s has overtaken this one, which was not sent; repeat it if it is still meant", name)
}
