# A change of the nodes gave one zone a majority without a refusal

## Found by

A model-labelled tester, on real processes.

## Symptom

`node remove` of the last live node of a zone succeeded if another node of that zone was marked lost. `node add` of two machines
in one zone moved three of five replicas there.

## Cause

The check counted lost nodes as usable, which the planner does not. It ran only for drains, although more machines can force a
zone majority, since machines rank above zones.

## Fix

The check also compares the tolerance without the lost nodes, and also runs for `add` and `undrain`, which accept
`--allow-reduced-tolerance`.

## Cost

Such commands now need that option.

## Test

`MapChangeTest.RefusesDrainOfLastLiveNodeOfZone` and `RefusesAdditionThatGivesOneZoneAMajority`.
