# One Rényi order per policy, in integer units

## Problem

The ledger must decide, for millions of patients per round, whether one more release fits in a lifetime (ε, δ). Studies
start, stop and change their noise in response to earlier results, so the composition is fully adaptive. Replicas must
agree exactly, and no rounding may favor the spender.

## Options

| Option | Result |
| --- | --- |
| Track several orders and admit while any has room | Unsound. The filter theorem is for one order fixed in advance; an adaptive two-step example that picks the order afterwards doubles δ. |
| Track several orders and split δ among them | Sound, but it multiplies 8 bytes per patient, and the memory-bound reserve pass, by the number of orders. Not built. |
| One order per policy | Chosen. One integer per patient. The default order is optimal without sampling; a policy meant for heavily sampled studies can name another. |

## Evaluating the cost

The textbook form, the logarithm of a sum that is close to 1, cancels when the cost is small, and small costs are the
normal case here. dp_accounting 0.6.0 evaluates it that way: on the 120 reference rows it is off by more than 1e-9
relative on 19, and too low on 7. Subtracting 1 inside every term (`expm1`) leaves only positive terms.

A relative margin of 1e-11 alone is not clearly enough. The logarithm of a term is a difference of parts as large as
28,000 (order 1,024 at q = 1e-12), where one float64 step is 4e-12. So each part is also widened by 2^-49 of its own
size. The binomials come from a running product, which fits in a float64 up to order 1,024, and not from `Lgamma`.

Against mpmath at 60 digits, on 1,500 random settings (z from 0.01 to 1e5, q from 1e-12 to 1, orders 2 to 1,024), no cost
was too low. The 939 that exceed one unit were high by 1.0e-11 to 1.23e-11 relative.

`ceil(rdp * 1e15)` is not safe either: the product can round down onto an integer. A fused multiply-add recovers the
exact residual, and a property test compares the result with rational arithmetic.

Rounding noise also means that the cost is not monotone over the last few bits of z, so a commit at an effective
multiplier barely above z could exceed its reservation. σ is therefore derived from z(1 + 1e-8).

## Does the formula hold for a sum of discrete Gaussians?

The sampled-Gaussian formula is proved for continuous noise, and the bound for sums of discrete Gaussians has no
sampling, so neither covers this mechanism by itself. `docs/privacy-officer/privacy.md` has the argument that joins them. Its checks:

| Question | Finding |
| --- | --- |
| Is the error τ of the sum negligible? | With 2,000 clients it is 147 at σ = 0.5, 6e-4 at σ = 1, 7e-17 at σ = 2 and 5e-1097 at σ = 16. The floor of 16 is ample. |
| Forward divergence? | Equal to the formula, because shifts and orders are integers. The identity is exact only at integer orders, which is one more reason to allow no others. |
| Reverse divergence? | Reflection pairs up the lattice points, which reduces the claim to two-point distributions. That inequality held on 20,000 random cases at 60 digits. |
| The real noise? | Sums of 1 to 3 discrete Gaussians at σ = 16, by convolution, in 108 settings: the forward divergence matches the cost to 1e-9 and the reverse never exceeds it. This is a test. |
| Does clamping or rounding break amplification? | No. The shift depends on the other patients' coins, but is within Δ for each outcome of them. The clamp must use the admitted count: from the sampled count, it would differ between neighboring inputs. |

No formula had to change. Only abstracts and introductions of the papers were at hand, not the proofs: τ was checked
against published implementations, and the symmetry theorem numerically, as above. The argument has had no outside review.

One claim did need a limit. The epsilon computed from a patient's spend so far is a progress figure. When the spend was
chosen adaptively, a filter proves the policy's ε and not that smaller value.
