# `recover` passed over a retired store whose last slots lacked a voter

**Found by** a model-run test of a move. One site was gone, and another's old store lost its disk 2 s before its `until`. Its last slots had one voter left, so recordings stopped,
and live DASH with them on some channels. `recover` said that the store needed no recovery.

**Cause.** A store that awaits no seat stops saying that it forgot. It said so again for a slot that stayed open only if both peers were in touch.

**Fix.** One peer is enough, since that one can never decide the slot alone. The store asks after 30 s, and holds back as usual unless the absent store is given up.

In two reruns on real processes every slot was decided. In one, a channel's recording still waited for a listed segment that no store in reach had, which is limit 3.

**Test.** `TestARetiredStoreWhoseLastSlotsLackAVoterAsksForRecovery`.
