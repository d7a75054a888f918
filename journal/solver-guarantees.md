# Solver guarantees

| Result | Guarantee | Applies to |
|---|---|---|
| `lower_bound` | No valid placement of all operators has a lower expected loss. | Any problem |
| `--solver exact` | Optimal if `lower_bound` equals `expected_loss`. | Small problems |
| `--solver tree` | At most *height* times, or e ≈ 2.72 times, the loss of any placement that leaves a stated reserve free. | Unrestricted trees |

For any solver, `expected_loss / lower_bound` limits the distance from the optimum.
[solver-proofs.md](solver-proofs.md) has the full derivations.

## Notation

Path p runs from an output to a leaf and has weight w(p); the weights sum to 1. A *risk* is a cluster or a domain, and its
*hazard* is −ln(1 − failure probability). f(S) is the probability that some cluster of S is down, and q(c) is c's own
failure probability. The expected loss is Σ w(p) f(clusters of p). Given an output's cluster r, *rank* the clusters
c₀ = r, c₁, … so that fₖ = f({r, cₖ}) never decreases.

## The lower bound

The bound is the largest of those below, less 10⁻¹¹ for rounding. Each is valid at any prices and time limit, and none
samples. It is null when operators are shed.

Sections 1 to 4 bound one output of weight W on cluster r; its bound is the least over r. Unfold its graph into a tree
with one node per path to an operator, and divide the operator's demand among its nodes. That keeps every placement's
loss and loads.

### 1. Closed form

Let V(x) bound the weight of a rooted subtree with demand at most x, and Kₖ be the capacity of c₀ … cₖ. Then

    loss ≥ W f₀ + Σₖ (fₖ₊₁ − fₖ) (W − V(Kₖ))

**Proof.** A path whose highest rank is m loses at least fₘ. The paths with highest rank at most k form a subtree that
fits in Kₖ, so the others weigh at least W − V(Kₖ). ∎

### 2. Priced dynamic program

A path's *state* is its highest rank so far. The own failures of the states that it leaves are independent of each other
and of the risks of r and the final state, so the path is charged for all of them. With prices μ(c) ≥ 0, and a node v
with demand d(v) and weight W(v) below it, let

    U(v, k) = d(v) × (least allowed price at rank ≤ k) + (W(v) fₖ for a leaf, else Σ M(input, k))
    M(v, k) = min(U(v, k),  qₖ W(v) + (1 − qₖ) × min over allowed j > k of U(v, j))

where q₀ = 0. Then **loss ≥ U(output, 0) − Σ μ(c) capacity(c)**.

**Proof.** By induction, U and M are at most the charge plus the price of v's subtree in any placement: v either keeps
the state or raises it, and scaling the price by 1 − qₖ only lowers the total. No load exceeds its capacity. ∎

### 3. Dominated output clusters

Suppose that every operator allowed on r′ is allowed on r, and t ≤ 1 is 1 − q(r′) divided by the survival probability of
the risks that only r has. With the output on r′,

    loss ≥ (1 − t) W + t (U(output, 0) − max(0, μ(r) − μ(r′)) capacity(r′)) − Σ μ(c) capacity(c)

**Proof.** Move everything from r′ to r, ignoring capacity. A path's earlier survival is at most t times its new one, and
the price rises by at most the `max` term. Section 2's inequality does not assume capacities. ∎

### 4. Paths that need many clusters

Give each risk that r lacks the *rate* hazard / min(largest path demand, capacity of its clusters). Let z(p) sum demand ×
rate along p. Its demand on one risk is at most that divisor, so p loses at least f₀ + (1 − f₀)(1 − exp(−z(p))). The least
Σ w(p) z(p) is a transportation problem. Concavity is handled by a chord, or by moving the prices into the exponent.

### 5. Several outputs

The outputs' bounds add. To couple them, each pays a shared price on its share of every operator's demand, and the price
of the capacity is subtracted once. The heaviest 40 outputs per second of time limit, 16 to 500, are bounded
separately, and the others jointly, with no r.

### Where the bound is loose

- Operators count as divisible, so it is weak when a cluster holds only a few.
- A shared operator's nodes may separate: loss / bound reached 1.8 on layered DAGs.
- On paths that exceed one cluster it was 1.4 to 1.9, and can be far higher if they need most of the fleet.
- Above about 400 million operator-cluster pairs, only sections 1 and 4 run.

## `exact`

`exact` solves a mixed-integer program on HiGHS for each cluster of the heaviest output that the bounds do not exclude.
For each path and risk of probability q, with u = 1 if the path depends on it, the loss after the risk is at least the
loss before it, and at least (1 − q) × that + q u. The least final value is exactly f(path), within HiGHS's tolerances.

| Case | Result |
|---|---|
| Time limit reached | The best placement so far, and a smaller `lower_bound` |
| No placement found | Exit status 3 |
| Operators × live clusters > 2,000, or paths from any operator to an output × risks > 10,000 | Exit status 2 |

The default time limit suits about 12 operators on 5 clusters.

## `tree`

The guarantees need one output, one consumer per other operator, no `allowed` and at most 1,024 live clusters. Otherwise
`tree` follows each operator's most important consumer.

Feasibility is bin packing, so unless P = NP no polynomial algorithm has a finite ratio against full clusters. `tree` never
exceeds a capacity, and is compared with every placement X that leaves a reserve free.

| Guarantee | Reserve s on each cluster | Further reserve on X's root cluster |
|---|---|---|
| loss ≤ h × loss(X) | largest demand − 1 | P |
| loss ≤ e × loss(X), for each power of two δ from the smallest to the total demand | δ − 1 | T + P |

h is the height in edges. The *trunk* is the root and, for the second row, every operator whose subtree's demand exceeds
δ. T is its demand without the root, and P the largest demand of a path outside it. If no X exists, a guarantee says
nothing, as is usual for the second with 50 operators per cluster at 70% utilization.

### Algorithm

1. Sequence the other operators by Horn's rule: repeatedly take the densest connected block whose consumer is taken.
2. Let Kₖ sum max(0, capacity − s) over ranks up to k. An operator's *nominal rank* is the least k at which the trunk and
   the sequence up to it fit in Kₖ. Choose the r with the least N = Σ w(leaf) f[nominal rank].
3. For the first row, each operator is a *group*. For the second, round gₖ = fₖ − f₀ up to a *class* exp(u + integer),
   with the best offset u; a group is a maximal connected set of one class.
4. Put the trunk on r, and each group in order on the lowest rank with room.

At any time limit, this takes O((n log² n + nC + C² log(nC)) log D) for n operators, C clusters and demand D.

### Proof

**Lemma 1.** The sequence's first x + P of demand weighs at least as much as any set of demand x that, with the trunk,
contains its members' consumers. Whole blocks maximize weight − density × demand. A depth-first prefix of the last block
is one path, of demand at most P, plus complete subtrees at least as dense as the block. ∎

**Lemma 2.** N ≤ loss(X). By its reserves, X has at most Kₖ − P − the trunk's demand outside the trunk on ranks up to k.
Apply lemma 1, and sum as in the closed form. ∎

**Lemma 3.** A group lands at or below the highest nominal rank so far. Its demand is at most s + 1, so if ranks 0 to k
all refuse it, they already hold Kₖ, a contradiction. ∎

By the union bound, a path loses at most f₀ plus the g of its clusters. It has at most h operators besides the root, and
its leaf is last in the sequence, so loss ≤ h N. With classes, it meets at most one group per class up to its leaf's, a
geometric series of at most class × e / (e − 1). A uniform u gives a mean class of (e − 1) g, so loss ≤ e N. ∎

`python -m benchmarks.placement.tree` checks both guarantees against `exact`.
