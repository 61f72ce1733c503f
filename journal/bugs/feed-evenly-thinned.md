# A fast feed that loses every second picture could pass for half the rate

A model found this by reading, while it fixed [repeated losses](feed-repeated-loss-published.md). The tests show it; it has not been run on real processes.

**Cause.** When every second picture of 48 Hz or more is lost ahead of a remultiplexer, the steps are those of a whole feed that shows each picture twice, as 720p does with film or
with 25 Hz material. After 15 such steps the site took its slots for complete. A feed of any rate whose headers state none passes likewise, once it has lost pictures evenly for that long.

**Considered.** Holding every step against the stated rate would find it, and make lasting gaps of those whole feeds at every site.

**Fixed where the pictures' numbers show it.** Each picture's order count, or MPEG-2's temporal reference, is now read. If the steps are evenly twice the stated frame and the tracks',
and the numbers go on rising at the stated rate, pictures are missing. A picture that says it is shown for longer than a frame is no evidence.

In MPEG-2, and in H.264 that is numbered as it is coded, the standard fixes the rise. Elsewhere the encoder chooses it, so it counts only once the site has had the feed whole at that rate.

**No site can tell the rest.** Take HEVC of 50 Hz in which every picture is an IDR picture. None has a number or refers to another. Drop the odd ones, and what is left is a valid feed,
which an encoder could have made, byte for byte, of 25 Hz material under headers that state 50. The first lacks pictures and must be a gap. The second lacks none and must be published.
The same holds for a site that starts during the loss, if nothing refers to the lost pictures: an encoder may number its pictures in twos or fours.

Nor does a site find a start during the loss of pictures that others refer to, H.264 that may code fields or has order counts of type 1, and a feed that states no rate.

**Closed by [comparing the sites](../best-copy.md).** Each states how many pictures its feed had for the slot, so a thinned copy loses to a whole one, even if two sites are thinned alike.

**The limit** is a feed that is thinned alike at every site that has it. Every node then gets the bytes of the 25 Hz feed above, which must be published.
A second model checked this. It holds where nothing refers to the lost pictures. For the other cases above the two feeds' bytes differ, but a reader that told them apart could only make a gap of damage that no site can mend.

**Cost.** A sender that itself drops every second picture after encoding, for tracks of the full rate, now makes gaps.

**Tests.** `TestPicturesOwnNumbersTellAThinnedFeedFromASlowOne`. `TestDamageThatOneSiteCannotTellLosesToAWholeFeed` has the feed of keyframes.
