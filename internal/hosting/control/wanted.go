package control

import "context"

type wantedKey struct{}

// WithWanted gives an order a way to tell whether it may still go to a node. An order can wait long for readings
// first, and meanwhile its client may have given it up, and given the opposite. One for several zones is asked about each.
func WithWanted(ctx context.Context, wanted func(zone string) bool) context.Context {
	return context.WithValue(ctx, wantedKey{}, wanted)
}

// wanted is asked just before an order draws its number.
func wanted(ctx context.Context) bool { return wantedIn(ctx, "") }

func wantedIn(ctx context.Context, zone string) bool {
	ask, ok := ctx.Value(wantedKey{}).(func(string) bool)
	return !ok || ask(zone)
}

func unwanted(name string) error {
	return Refuse(Superseded, "a later order about %s has overtaken this one, which was not sent; repeat it if it is still meant", name)
}
