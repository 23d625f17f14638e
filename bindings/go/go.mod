module tillerkv

go 1.19
