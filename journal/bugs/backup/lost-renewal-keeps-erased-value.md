# After the loss of a renewal, an erasure keeps the value

Found by a model-labelled tester. Script: `lost_renewal_keeps_erased_value`.

**How it showed.** After a revert of the volume, `archive renew` succeeded without new bases.

**Cause.** It numbered the renewal by a listing, and the bases already had that number.

**Fix.** The number also exceeds those of the last cut's bases. A base that is being taken under a lost number can still count as new.

**Cost.** One more read.

**Test.** `test_renewal_takes_bases_after_the_loss_of_an_earlier_renewal`.
