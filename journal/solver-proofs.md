# Full derivations of the solver's guarantees

[solver-guarantees.md](solver-guarantees.md) has the claims and the arguments. These are the details.

## Notation

A *path* runs from an output to a leaf. Path p has weight w(p), and the weights sum to 1. A *risk* is a cluster or a
failure domain; one with failure probability q has *hazard* −ln(1 − q). For a set of clusters S, f(S) is the probability
that at least one of them is down, and q(c) is cluster c's own failure probability, without its domains. A placement's
expected loss is Σ w(p) f(clusters of p).

Given the cluster r of an output, *rank* the clusters c₀ = r, c₁, c₂, … so that fₖ = f({r, cₖ}) never decreases.

## The lower bound

The reported bound is the largest of those below, less 10⁻¹¹ for rounding. Each is valid whatever the prices and however
early the time limit ends the computation. None enumerates paths, so the bound involves no sampling even where the
expected loss is a sampled estimate. It is null when operators are shed.

Sections 1 to 4 bound the loss of one output, of total weight W, whose operator is on cluster r. The output's bound is
the least over all r that can hold it.

Unfold the output's graph into a tree with one node for each path from the output to an operator, and divide each
operator's demand equally among its nodes. A placement of the graph is a placement of this tree with the same loss and
loads. An operator's nodes have identical subtrees, so each computation below visits an operator once.

### 1. Closed form

Let V(x) be the largest weight of a subtree that contains the root and has demand at most x. For any density ρ ≥ 0,
V(x) ≤ G(ρ) + ρx, where G(ρ) is the maximum of weight − ρ × demand over those subtrees. One bottom-up pass computes G
for 256 densities. Let Kₖ be the total capacity of c₀ … cₖ. Then

    loss ≥ W f₀ + Σₖ (fₖ₊₁ − fₖ) (W − V(Kₖ))

**Proof.** A path whose highest rank is m loses at least fₘ = f₀ + Σ over k < m of (fₖ₊₁ − fₖ). The paths whose
highest rank is at most k form a subtree that fits in Kₖ, so the others weigh at least W − V(Kₖ). ∎

### 2. Priced dynamic program

Walk a path from the output, and call the highest rank so far its *state*. If its states are 0 < s₁ < … < sₘ, then

    f(path) ≥ 1 − (1 − f[sₘ]) × Π over i < m of (1 − q(c[sᵢ]))

because the own failures of those clusters are independent of each other and of every risk of r and c[sₘ]. Give each
cluster a price μ(c) ≥ 0 per unit of demand. For a node v with demand d(v) and weight W(v) below it, define

    U(v, k) = d(v) × (least price of an allowed cluster of rank ≤ k) + (W(v) fₖ for a leaf, else Σ M(input, k))
    M(v, k) = min(U(v, k),  qₖ W(v) + (1 − qₖ) × min over allowed j > k of U(v, j))

with q₀ = 0 and qₖ = q(cₖ). Then **loss ≥ U(output, 0) − Σ μ(c) capacity(c)**.

**Proof.** By induction from the leaves, U(v, k) is at most the charge above plus the price of v's subtree, in any
placement where the state at v is k; M(v, k) is the same where the state at v's consumer is k. Either v keeps the
state, and is on an allowed cluster of rank at most k, or v raises it. Then each path below v is charged
qₖ + (1 − qₖ) × its remaining charge, and scaling the price by 1 − qₖ as well only lowers the total. So
loss + Σ μ(c) load(c) ≥ U(output, 0), and no load exceeds its capacity. ∎

One evaluation takes time proportional to edges × clusters. The prices start from those that are optimal for the closed
form and follow the subgradient. Only the r with the least bound is refined.

### 3. From one output cluster to another

Suppose that every operator allowed on r′ is allowed on r. Let t be 1 − q(r′), divided by the survival probability of
the risks that r has and r′ has not. If t ≤ 1, then with the output on r′

    loss ≥ (1 − t) W + t × (U(output, 0) − max(0, μ(r) − μ(r′)) capacity(r′)) − Σ μ(c) capacity(c)

where U is computed for r.

**Proof.** Move every operator from r′ to r, ignoring capacity. Each path loses the risk r′ and gains at most the risks
that r has and r′ has not, so its survival before the move is at most t times that after. The total price rises by at
most max(0, μ(r) − μ(r′)) capacity(r′). Apply the inequality of section 2, which does not assume the capacities, to the
moved placement. ∎

One evaluation thus also bounds all less reliable clusters in the same domains.

### 4. Paths that need many clusters

Let P be the largest demand of a path. Give each risk that r does not have the *rate* hazard / min(P, capacity of its
clusters), and each cluster the sum of its risks' rates. Let z(p) be the sum over p's operators of demand × rate. Then
p loses at least f₀ + (1 − f₀)(1 − exp(−z(p))), because its demand on one risk's clusters is at most the divisor.

The least Σ w(p) z(p) within the capacities, Z, is a transportation problem that sorting solves, with prices μ. Two
bounds on Σ w(p) (1 − exp(−z(p))) follow from concavity, and the larger is used:

- Z (1 − exp(−z*)) / z*, where z* is the largest possible z.
- Σ w(p) (1 − exp(−y(p))) − Σ μ(c) capacity(c), where y(p) sums, over p's operators v, the least value over clusters of
  demand × (rate + μ / weight through v). It uses 1 − exp(−z − a) ≤ 1 − exp(−z) + a for a ≥ 0.

### 5. Several outputs and pipelines

The loss is a sum over outputs, so the sum of their bounds is a bound. It lets every output use all of the best
clusters. To couple the outputs, divide each operator's demand among them in proportion to their weight through it, add
a shared price λ(c) ≥ 0 on that share in sections 2 and 3, and subtract Σ λ(c) capacity(c) once. The shares of a
cluster's load sum to at most its capacity, so this is again a bound.

Sections 1 and 2 also hold for several outputs together with no r, with fₖ = f({cₖ}) and a free choice of each output's
first state. That bound supplies λ, and covers the outputs after the 16 heaviest.

### Where the bound is loose

- It treats operators as divisible, so it is weak when a cluster holds only a few. Use `exact` there.
- When a single path needs more than one cluster's capacity, loss / bound was 1.4 to 1.9 on depth-50 graphs. A path
  that needs most of the fleet's clusters can give a far higher ratio.
- If the tables of section 2 would exceed 400 MB, about 400 million operator-cluster pairs, only sections 1 and 4 run.

## `exact`

`exact` solves a mixed-integer linear program on HiGHS, once for each cluster of the heaviest output that the bounds
above do not exclude. The objective is the true expected loss, not a linearization. For each path, take the risks in
any order, and let u be 1 if an operator of the path depends on the risk, whose probability is q:

    loss after the risk ≥ loss before it
    loss after the risk ≥ (1 − q) × loss before it + q u

For u in {0, 1}, the least final value is exactly f(path). Optimality holds up to HiGHS's numerical tolerances.

| Case | Result |
|---|---|
| Solved | `lower_bound` equals `expected_loss`. |
| `--time-limit` reached | The best placement so far, and a smaller `lower_bound`. Without a placement, exit status 3. |
| No valid placement | Exit status 3 |
| Operators × live clusters > 2,000 | Refused with exit status 2 |
| Paths from any operator to an output × (live clusters + their domains) > 10,000 | Refused with exit status 2 |

These limits bound the size of the model, not the time: expect a proof for about 12 operators on 5 clusters within the
default time limit, and raise the limit for more.

## `tree`

### Assumptions

- There is one output, every other operator feeds exactly one operator, and no operator has `allowed`.
- There are at most 1,024 live clusters.
- Demands, values, capacities, failure probabilities and overlapping domains are arbitrary.

For any other problem, `tree` follows each operator's most important consumer and has no guarantee.

Deciding whether any valid placement exists is bin packing, even for a root with only leaves. So unless P = NP, no
polynomial algorithm has a finite ratio against placements that may fill every cluster. The guarantees compare `tree`,
which never exceeds a capacity, with every placement X that leaves a *reserve* free. A cluster smaller than its reserve
is empty in X.

| | Reserve on each cluster, s | Further reserve on X's root cluster | Guarantee |
|---|---|---|---|
| Height guarantee | largest demand − 1 | P | loss ≤ h × loss(X) |
| Constant guarantee, for each power of two δ from the smallest demand to the total demand | δ − 1 | T + P | loss ≤ e × loss(X) |

The height h ≥ 1 is the number of edges on the longest path, so a root, one level of aggregates and leaves have ratio 2.
The *trunk* is the root and, for the constant guarantee, every operator whose subtree has demand above δ. T is its
demand without the root. P is the largest demand of a path's operators outside the trunk. With unit demands, the height
guarantee reserves only h units, on one cluster. The constant guarantee is useful when clusters hold many operators, so
that both δ and T are small beside a capacity. If no X exists, a guarantee says nothing. That is usually the case
for the constant guarantee with 50 operators per cluster at 70% utilization.

### Algorithm

1. Sequence the operators outside the trunk by Horn's rule: repeatedly take the *block*, a connected set whose consumer
   is already taken, with the highest weight per demand. Within a block, use depth-first order.
2. Let Kₖ = Σ over j ≤ k of max(0, capacity(cⱼ) − s). An operator's *nominal rank* is the least k for which the trunk
   and the sequence up to that operator fit in Kₖ. Among the clusters r whose K₀ holds the trunk, choose the one with
   the least *nominal loss* N = Σ w(leaf) f[nominal rank of the leaf].
3. For the height guarantee, each operator is its own *group*. For the constant guarantee, round each gₖ = fₖ − f₀ up
   to a *class* exp(u + integer), with the offset u that minimizes Σ w(leaf) class(leaf). A group is a maximal connected
   set of operators outside the trunk whose nominal ranks have the same class.
4. Put the trunk on r. Take the groups in sequence, or by class, and put each on the lowest rank with enough capacity.

`tree` runs this for the height guarantee and for each δ, whatever the time limit. It uses the remaining time for
variants without reserves, and returns the placement with the least loss. For n operators, C clusters and total demand
D, the time is O((n log² n + nC + C² log(nC)) log D) with a bounded number of domains per cluster.

### Proof

**Lemma 1.** The operators within the first x + P of the sequence's demand weigh at least as much as any set of demand
at most x that lies outside the trunk and, together with the trunk, contains the consumer of each of its members.

Let position x fall in block B, of density ρ, which starts at position b after blocks of total weight A. Those blocks
maximize weight − ρ × demand, so any such set weighs at most A + ρ(x − b). If all of B is within x + P, the claim
follows. Otherwise let v be B's first operator that is not. In depth-first order, B's operators up to v are v, the
operators on its path, and complete subtrees of B. The first two have demand at most P, so the subtrees have more than
x − b. Each has density at least ρ, or removing it would leave a denser block. ∎

**Lemma 2.** N ≤ loss(X).

Take r to be X's root cluster; the chosen one is no worse. By its reserves, X has at most Kₖ − P − (the trunk's demand)
outside the trunk on ranks 0 to k. That is true of the last k, so every operator has a nominal rank. By lemma 1, the
leaves of nominal rank at most k weigh at least as much as the paths that X keeps on those ranks. Sum over k as in the
closed form. ∎

**Lemma 3.** Step 4 puts a group on rank k or lower if it and all earlier groups have nominal ranks of at most k.

A group's demand is at most s + 1, so a cluster that cannot hold it has a load of at least its capacity − s. If ranks
0 to k all cannot, they already hold Kₖ. But the trunk and the groups up to and including this one fit in Kₖ. ∎

A path on r and on ranks k₁, k₂, … loses at most f₀ + g[k₁] + g[k₂] + …, by the union bound.

**Height guarantee.** A path has at most h operators besides the root, and its leaf is the last of them in the sequence.
If the leaf has nominal rank k, lemma 3 gives a loss of at most f₀ + h gₖ ≤ h fₖ. So loss ≤ h N. ∎

**Constant guarantee.** Classes never decrease towards a leaf, so a path meets at most one group of each class, up to
its leaf's. By lemma 3, that group's cluster has g at most the class. The path therefore loses at most
f₀ + class(leaf) × (1 + 1/e + 1/e² + …) = f₀ + class(leaf) × e / (e − 1). For u uniform in [0, 1), the mean class of g
is (e − 1) g, and the best u is no worse than the mean. So loss ≤ f₀ + e (N − f₀) ≤ e N. ∎

`python -m benchmarks.placement_tree` checks both guarantees against `exact` on thousands of random trees.
