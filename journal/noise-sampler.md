# An exact discrete Gaussian in a nanosecond

## Problem

Every client draws one sample per parameter per round: 1e9 samples a second across the consortium at 100,000 parameters.
The privacy proof needs the exact distribution with its whole tail. σ is any integer from 16 to 2^28 and changes with
the roster, so there is no time for an expensive table.

## Options

One core of a shared AMD EPYC, three runs of `go test -bench . ./internal/noise`.

| Option | Per sample | Result |
| --- | --- | --- |
| Round a floating-point normal | not measured | Inexact, with a truncated tail |
| Cumulative table | not built | Its size grows with σ |
| Canonne, Kamath and Steinke | 227 to 241 ns (110 to 160 in an earlier prototype) | Exact; kept as the test reference |
| Integer ziggurat | 5.2 to 8.1 ns from σ = 256 up; 13.3 to 13.6 ns at σ = 16 | Chosen first; later replaced by [strips](#strips-and-an-alias-table) |

At σ = 16 the columns are coarse, so more draws leave the fast path. The benchmark studies all have σ above 24,000.

## What made the ziggurat exact and cheap

- **The table need not be exact.** It only has to satisfy inequalities: the layers cover the curve, and the columns
  accepted at once lie under it. So it is built in float64 with a margin, in 19 µs, and a test verifies the inequalities in
  integer arithmetic. At that cost the cache can be 1,021 atomic pointers indexed by σ, with no lock.
- **One multiplication selects the cell.** The high word of `random × width` is the column and the low word gives the row.
  Rejecting the one surplus row makes all cells equally likely, with no division on the fast path.
- **Floating point only decides clear cases.** A cell within 2^-36 of the curve goes to big-integer interval arithmetic,
  which draws more random bits until the comparison is certain.
- **The tail is one of the 256 layers:** blocks of σ columns from 4σ up, selected by an unbounded geometric draw.
- **Every call has its own key** from `crypto/rand`, so no client, attempt or restart can reuse a stream.

## Testing the ziggurat

Random draws practically never reach the exact comparison, and reach the tail 6 times in 100,000, so both have tests that
aim at them directly. To see that the tests can fail, four defects were injected. Each was caught:

| Defect | Caught by |
| --- | --- |
| Tail at half its weight | The tail test only; the chi-square over 2M ordinary samples missed it |
| Zero drawn with both signs | Chi-square, reference sampler, low bits |
| Layers one column too narrow | Chi-square, reference sampler, exact table check |
| Constant key | Correlation between calls |

## Strips and an alias table

With AVX-512 the ziggurat still took 0.28 ms of an upload's 1.06. Its shape suits vectors badly: two lookups in tables of
32-bit widths without a gather, a 96-bit product, and a compaction after the rejections.

The sampler now cuts the curve into vertical bins whose width is a power of two, and covers each bin with a stack of equal
strips, 65,536 in all. Sixteen random bits select a strip, and the column is a shift of another word, with no product and
no bias to remove. For the strips wholly under the curve only the bin matters, so an alias table of 2 × 256 bytes replaces
the list. AVX-512 looks up 64 bytes at once, and AVX2 can do it with 16 shuffles. The other strips, 2 to 3% from σ = 35 up, draw
32 more bits for a row and go to the same exact test as before. A draw takes 48 bits instead of 64 because an inner strip
needs no row, not because anything is rounded.

- **Column c stands for c and -1 - c,** so zero needs no special case and the sign is an XOR.
- **A rejected draw is replaced by the batch's last sample,** which spares the compaction.
- **The tail** starts at 3.5σ, in blocks of about σ/4 that an unbounded geometric draw selects.

Old and new alternated in one process, 1,000 times, at a load average of about 70. The table has the range of the medians,
in µs for 100,005 samples. The bins are narrowest relative to σ just below 281,000, and widest just above.

| Kernels | σ | Ziggurat | Strips |
| --- | --- | --- | --- |
| AVX-512, three runs | 250,000, about that of `ceiling.json` | 268–308 | 91–102 |
| | 290,000 | 254–308 | 100–119 |
| | 16 | 511–586 | 147–175 |
| AVX2, one run before the two changes below | 250,000 | 415 | 123 |
| Portable, likewise | 250,000 | 611 | 360 |

The first version was 2.4 times as fast as the ziggurat. A third of its time was the latency of one chain in the curve's
estimate: a division, two conversions and a lookup. Three Taylor coefficients for each bin, and storing the keystream
instead of adding it to zeros, together made it 3 times. About two thirds of what remains is the scalar handling of edge
strips; AES alone would take about 13 µs. A table takes 18 to 22 µs to build.

A test enumerates all 65,536 strips and checks the cover in integer arithmetic. Once, 2^30 samples at each of five values of
σ gave chi-square statistics within one standard deviation, over 175 to 4,876 bins. Seven injected defects were each caught:

| Defect | Caught by, besides the pinned digest |
| --- | --- |
| A negative sample tested at the height of its column, not its magnitude | Chi-square, tail |
| The estimate's comparison inverted | Chi-square, reference sampler, offsets within bins |
| Inner strips measured at the start of their bin | Chi-square, offsets within bins, exact table check |
| A replacement sample also kept at the end of the batch | Chi-square, reference sampler, low bits, batch contents |
| No new key for a pooled sampler; a constant key | Correlation between calls |
| The keystream's position not advanced | Eight tests |

The sampler is not constant-time; `docs/privacy-officer/privacy.md` lists that among its assumptions.
