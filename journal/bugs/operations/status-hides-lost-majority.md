# `status` advised waiting after most disks were lost

## Found by

A model-labelled tester, on real processes.

## Symptom

With three of five nodes on empty directories, `status` said "no majority", whose remedy is to wait. The next messages led to
emptying the last two copies.

## Cause

An empty node cannot join without a majority, so it counted as down.

## Fix

`status` counts a node that answers as empty as a voter without data. `cluster create` says that its last advice discards the
data.

## Cost

None.

## Test

`OldDiskTest.ReportsLostDataIfMostNodesAreEmpty`.
