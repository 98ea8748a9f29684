# Where a step's time goes on 200 machines

The question, which one host cannot answer because its nodes share cores and its noise is a guess: at the lab's full size, in which phase does a step spend its time, how long is
the tail, and why are the last machines last? Sixty machines gave means only, and have a third of the frames and fewer slow machines.
