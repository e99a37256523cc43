# The tail on five servers

## The question

[At target A](where-the-time-goes.md#the-third-table), a collection that meets a burst makes the p99, and feeders that meet a server's silent death take up to 416 ms.
Which part of a collection holds the loops up: its pauses, its assists, or its workers? And which step of a replacement takes the time?

A slice of 120 feeders on four cores cannot tell. Its servers have one loop, a fifth of the heap and no spare processors, and the field shares their cores.
So this needs the five servers of 8 cores, and twelve machines for the field.

## The final question

With these changes, does target A meet its goals and keep every promise: when healthy, when a server loses power at the peak and returns, and when one has a slow disk?
It takes the same 17 machines, chosen from more by how little their hosts keep back, and the others merge the histories.
