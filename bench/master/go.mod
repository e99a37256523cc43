module github.com/epochrelay/epochrelay/bench/master

go 1.26.8

require github.com/dscsystems/go-dnp3 v0.8.2

require (
	go.bug.st/serial v1.8.0 // indirect
	golang.org/x/sys v0.47.0 // indirect
)
