# What a tuple engine spends per operation

## Problem

In `put-take --processes 6400` the three replicas of an operation cost about 13 µs in the tuple engines. The state machine alone
needs under 1 µs in its microbenchmark, where everything is in the cache.

## Method

`perf record -a` on the engine threads of a shared 32-core VM, one profile per version. Rates there varied by a factor of two, so the
table divides each symbol by the samples in AES-GCM and CRC of the same profile, which are proportional to the operations. The VM has no
counters, so that these are cache misses is an inference from where the samples fall.

| Samples per 100 of AES-GCM and CRC | At 9409699 | With the prefetch | And with the second commit |
|---|---|---|---|
| Finding the session (`check_call`, `prefetch_state`) | 180 | 174 | 169 |
| Searching the determinant log (`search_page`, `get_floor`) | 187 | 66 | under 33 |
| `mi_wmalloc_small` and the first write to a decoded `Vec` | 137 | 165 | 78 |
| `validate_call`, which reads a `Vec` of another thread | 26 | 29 | under 12 |
| Sum | 530 | 434 | under 292 |
| `memmove` | 102 | 114 | 138 |
| All user time | 1,620 | 1,600 | 1,360 |

The first profile had no trimming in it and the others had, so the total understates the prefetch. A tenth of the last profile came from
the servers of an unrelated test. "Under" means below the last symbol that was printed.

- **Prefetch.** Before an entry is applied, two short loops read the session and the end of the determinant log of each call. The
  processor overlaps the iterations, so it needs no prefetch instruction and no `unsafe`. The determinant log gained. The session did not: the
  leader still finds it alone when the request arrives, and the loops now also pay for the misses on the log.
- **Second commit.** A call holds one tuple or selector inline, which saves an allocation on each of three replicas and one on the
  network thread. A determinant with one match is read from the last row, without the directory of its pages.

Together they remove about 15% of the user time of an engine, which is 2% of a call. That is below what a rate on these machines can show.

## What remains

Copies (the entry builder, TLS records, socket buffers), the miss of the leader on the session, and a long flat tail. Not tried: prefetching a
batch of requests on the leader, an entry builder that reuses its buffer, and a directly addressed page directory. That directory had under 2%.

## A trap

In a run of a few seconds, 59% of the engines' samples were the kernel clearing pages, at about 9 s per GB: the log caches were still growing,
and this VM gets fresh memory slowly. With a small cache and a longer warm-up it was 8 to 12%, and 5% on a quiet VM.
