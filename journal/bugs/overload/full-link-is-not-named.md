# A full link got no verdict

- **Found by** a model, in one of 16 runs of `bench --fault slow-link`. With faster steps it was half of the runs, and none of four on six nodes was relieved.
- **Cause.** A round fills the link in bursts, and a probe meets one at random. The mean round trip was 4 to 10 ms, under the threshold of 10 ms, while each step took 120 ms longer.
- **Fix.** Six times the median and 2.5 ms more is a verdict too, and with one the whole delay counts, against a round of at least 15 ms. Six of six runs were then named within 2.3 s.
- **Cost.** A machine that is 3 ms from all others, which are close together, is named and loses its shards if rounds are short.
- **Tests.** `full_link_with_a_mean_queue_of_four_milliseconds_is_relieved`, and a row of `an_outlier_is_slow_in_the_resource_that_explains_its_figures`.
