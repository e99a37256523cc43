# Commits that are named but not in the history

## Problem

The work between af57824 and b771ee0 was made in hundreds of commits. CI refused it twice, and afterwards only its last tree was left. The docs and this journal
name some of those commits: as the build that a figure was measured on, or as the place where a losing design can be read.

## Options

| Option | Cost |
|---|---|
| Put b771ee0 in place of each hash | Untrue: the figures were measured on earlier builds |
| Measure everything again first | Hours of runs, some on hundreds of machines, before anything lands |
| Split the tree into invented commits | None of them was ever built or tested |
| **Commit the tree whole, keep the hashes, and say what they are** | They still tell which figures share a build, but cannot be checked out |

The last was chosen. The losing designs of that time survive only as their descriptions and numbers here. The next release measures every figure again, on one commit.

The same befell the work between 253d071 and 9c82d2f, whose last commit was d95f000. CI refused it for [the linter's cache](bug-linters-cache.md), and its tree is 9c82d2f.
