# Run `gnuplot rack-failure.gnuplot` in this directory. performance.md gives the method.
# Each row of the data is the number of operations in the second that starts at its time.
set terminal svg size 860,380 background "white" font "Helvetica,14"
set output "rack-failure.svg"
set datafile separator ","
set key bottom right autotitle columnhead
set grid ytics
set xlabel "Seconds after the rack fails"
set ylabel "Thousand operations per second"
set object rectangle from 0,graph 0 to 11.5,graph 1 behind fillcolor "#eff2f5" fillstyle solid noborder
set label "320 workers\nare missing" at 5.75,60 center
plot [-20:45] [0:400] \
    "rack-failure.csv" using ($1 + 0.5):($3 / 1000) with lines linewidth 1.5 linecolor "#b35900", \
    "" using ($1 + 0.5):($2 / 1000) with lines linewidth 2.5 linecolor "#0969da", \
    325 title "offered" dashtype 2 linecolor "#1f2328"
