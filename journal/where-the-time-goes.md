# Where the time goes

## Questions for separate machines

1. Do the sampling and the scripts work on real machines? 13 machines answer that.
2. Was it the number of agents that kept [800 machines](full-size.md) at 198,000 operations/s? 160 machines with five agents each have the agents of the full size,
   and too few peers for the first-packet delay of the virtual network.
3. Do clients that leave a slow server alone carry the rate on such machines, and do 80 servers suffice? The local model of the tunnels is too noisy to tell.
4. Do 800 machines carry 300,000 operations/s through a rack loss, and which phase of the recovery is furthest from its limit? One machine cannot tell, because
   its 6,400 workers wait for 18 cores.
