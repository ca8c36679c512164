# A standby confirms a subscription, which then misses writes

A model-labelled tester found it, with `standby_subscription_misses_writes`.

**How it showed.** A game server subscribed on a standby before its promotion. It got neither the copied writes nor a gap, and a gateway's subscriber missed a message.

**Cause.** A subscription skipped the check of the role, and the cells of a SetRole entry cause no notice.

**Fix.** Rule Z9. The client repeats the refused subscription until the promotion, as during an outage.

**Cost.** Subscribers get a gap after `standby unfence`, although they have missed nothing.

**Test.** `SubscriptionScenario.StandbyConfirmsNoSubscriptionAndEarlierOneGetsGap`.
