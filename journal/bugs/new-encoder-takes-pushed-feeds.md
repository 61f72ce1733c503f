# Adding an encoder took pushed feeds off air

**Found by** a model-run trial as a sports network. Six matches were pushed to each site's encoder, and a second encoder was added at one site after another. With one uplink, four stopped.

**Cause.** A channel's encoder is a hash over its group's encoders, so adding one changes it. Mending and evening out knew that a pushed feed cannot follow, but a change of the nodes did not ask. They also compared hosts with the hashed encoder, and not with the one that listens.

**Fix.** Every change to the plan assigns such a channel an encoder on the host that had it. It moves only if the operator changes its encoders' group or the host that its input names, or takes the host's last encoder out.

**Not chosen.** Refusing the change, or warning of it. The operator wants the new encoder, and other channels can use it.

**Tests.** `TestAPushedFeedStaysOnTheHostThatItIsSentTo` and `TestAnOperatorCanSendAPushedFeedToAnotherGroupsEncoders`.
