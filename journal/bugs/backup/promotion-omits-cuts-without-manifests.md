# A promotion omits the cuts whose manifests are lost

Open. Found by a model-labelled tester. Script: `promotion_omits_cuts_without_manifests`.

**How it showed.** `--at latest` had a write that `standby promote --primary-is-down` omitted, without a warning.

**Cause.** The standby reads only manifests (CB17).

**Direction.** Not tried. The promotion could create the missing manifests first.
