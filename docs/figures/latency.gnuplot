# Run from the repository's root: gnuplot docs/figures/latency.gnuplot
set terminal svg size 720,400 font "sans-serif,13" background "white"
set output "docs/images/latency.svg"
set datafile separator ","
set title "40 ledgers on 32 cores, 10 s per point"
set xlabel "Offered transfers per second, in thousands"
set ylabel "p99, ms"
set xrange [0:85]
set yrange [0:1700]
set grid linecolor "#dddddd"
set key top left Left reverse
data_path = "docs/figures/latency.csv"
plot 1000 title "Limit of 1 s" with lines dashtype 2 linecolor "#555555", \
    data_path skip 1 using ($1/1000):2 title "CometBFT" with linespoints pointtype 5 linewidth 2 linecolor "#d55e00", \
    data_path skip 1 using ($1/1000):3 title "Tessera" with linespoints pointtype 7 linewidth 2 linecolor "#0072b2", \
    data_path skip 1 using ($1/1000):4 title "Tessera, behind schedule" with points pointtype 6 linecolor "#0072b2"
