# Run from the repository's root: gnuplot docs/figures/machines.gnuplot
set terminal svg size 720,400 font "sans-serif,13" background "white"
set output "docs/images/machines.svg"
set datafile separator ","
set title "40 ledgers on machines of 8 cores"
set xlabel "Replica machines"
set ylabel "Transfers per second, in thousands"
set xrange [0:40]
set yrange [0:550]
set grid linecolor "#dddddd"
set key top left Left reverse
data_path = "docs/figures/machines.csv"
plot data_path skip 1 using 1:($2/1000) title "Highest rate with p99 <= 1 s" with linespoints pointtype 7 linewidth 2 linecolor "#0072b2", \
    data_path skip 1 using 1:($3/1000) title "Next rate tried, which failed" with points pointtype 6 linecolor "#d55e00"
