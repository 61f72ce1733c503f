# A site that was fed another encoding of the programme was reported as bad input for ever

**Found by** a model-run test with real ffmpeg. With one encoding for each site, two sites had an incident in every slot, which is what raises `LockstepBadInput`.

**Cause.** A fingerprint of the whole slot cannot tell damage from another encoding. The missing fact was whether the two feeds share any picture.

**Fix.** Evidence has a hash of the slot's first picture and of its middle one. A loser that shares neither with the winner, and is within 4 of 255 of its brightness in every part, is another encoding.
So is its sound. It ranks as before and `status` names it, with no incident or alert.

**Cost.** Damage that changes both of those pictures, and hardly their brightness, is reported so too. It still loses. Sound that alone is encoded differently [goes by its outline](likeness-goes-by-brightness.md).

**Test.** `TestAnotherEncodingIsNoBadInputButDamageIs`.
