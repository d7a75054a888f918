# Code versions of users' kinds

## Problem

A worker imported whatever was installed, so new code started at the next move, and a primary and its standby could run different code (W125).

## Design

The placer that compiles a pipeline records each kind's version in its graph. The version is part of an operator's definition, so a change is an
ordinary update: staged, given the state, and switched by one epoch. Each version has its own fork server, which keeps the old code for as long as an
instance needs it, although the package has been replaced.

| Question | Choice | Alternative, and why not |
|---|---|---|
| What is a version? | The package's version and a digest of the entry point's module | The version alone misses an edit in place. A digest of the whole package would differ between platforms' wheels. |
| Who reads it? | The placer, without importing the kind | A field in the pipeline's document would be stale in every fetched or stored copy |
| A worker has another | The operator fails there, and names both | Running it with a warning is the bug |

The price: between the installation and the `deploy`, a repair can promote a warm standby but cannot start the operator elsewhere.
A pipeline that an earlier release deployed has no version, and is unchecked until its next `deploy`.

## Wrong guess

The handover first required the running version to be ready on the standby too. After a refused drain that standby has only the new code, so the
`deploy` that should repair it would have been refused as well. A change of code now waits only for the staged version.
