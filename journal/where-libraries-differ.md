# Where libraries differ from what was assumed of them

A model compared the code with its libraries' sources and their standards, and showed each fault on real processes. Each case passes with its fix.

## Two leaders in one Raft term

hashicorp/raft handles heartbeats on the connection's goroutine, and so changes the term beside its main loop. A candidate that hears the next leader, and then its own late votes, leads that term too. Sound members then discarded their logs as forks.

| Option | Result |
|---|---|
| Send every heartbeat through the main loop | The finder measured it safe, in 80 of 80 runs, against 49 of 80. By reading, a follower whose disk takes over 500 ms would cost the leader its lease while the third member is down. It was not built. |
| Answer a heartbeat of the present term at once, and leave all changes of state to the main loop | **Chosen.** Such a heartbeat has only one possible answer. The finder's seeded test passed 24 of 24 runs, and 71 elections with delayed packets on real processes gave no second leader. |

`TestOnlyTheMainLoopHearsHeartbeatsAndThoseOfItsTermDoNotWaitForIt` pins it. Raft's issue 696, on a handover that loses the lead, was only read.

## Canonical XML

goxmldsig sorts attributes by local name, and differs from the standard in four more ways. Each made a signed CPIX file look altered. Repairing its input and output would have taken about as much code as the canonical form itself, which is 170 lines, so the library is gone.
Go's parser does not normalize the white space in attributes, and afterwards a line break cannot be told from `&#10;`. That is done on the text first. `TestCanonicalXML` has each difference.

Go also refuses negative serial numbers, which two of the DASH-IF's four test certificates have. One line in `go.mod` allows them.

Usage rules for stereo and for more channels gave a track two keys, unless the ladder declared its layout. Where Lockstep's encoder makes the track, the layout is known. For other encoders the refusal now says what to declare.

## A role's keys

minio-go drops keys after 80% of their life, and fails every request until it has new ones. Falling back to the old keys after an error is not enough, because an issuer that hangs would hold each request under the library's lock. So renewal runs beside the requests.

## Parameter sets

mediacommon refuses an HEVC SPS with sub-layer levels or long-term references, and the feed then aired unconverted. mp4ff reads those, but returns nothing for one that is cut short. The checker of HEVC slices already read most of an SPS, so it now reads the rest, and is the only reader for feeds and colours.
For H.264, one function keeps what was read before a cut. The feed's reader had thrown that away, while the init segment's had kept it.

## Name servers

The resolver waits 5 s for a dead server, and no dial lasts that long. Longer timeouts would make a dead node slow to notice. So the next server is asked after 250 ms, and a node goes by a name's last addresses while no server answers.
With DNS down, a 3 s cut between sites made 136 of 136 later slots late, and now makes none. Addresses are kept only in memory, so a node that starts during an outage of DNS waits for it.
