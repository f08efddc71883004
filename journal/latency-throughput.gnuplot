# Run `gnuplot latency-throughput.gnuplot` in this directory. figures-one-machine.md gives the method.
# Columns: processes; then operations/s and p99 in ms of tuplelog, Valkey and etcd.
$runs << END
1       1415  1.07     903  1.77    849   1.88
16     10636  2.82    5545  4.43   6391   4.96
64     34993  4.06    9299 11.55  16066  10.58
256    87146  7.12   21747 18.53  24955  25.62
1024  180515 12.39   75032 19.89  25025  66.43
6400  349653 38.75  256435 34.53  24660 418.05
END
set terminal svg size 720,420 background "white"
set output "latency-throughput.svg"
set logscale xy
set grid
set key top left
set format x "%.0s%c"
set xlabel "Operations per second (put and take, 1 KiB)"
set ylabel "p99 latency, ms"
set style data linespoints
plot [700:500000] $runs using 2:3 title "tuplelog" lw 2 pt 7, \
    "" using 4:5 title "Valkey" lw 2 pt 5, "" using 6:7 title "etcd" lw 2 pt 9
