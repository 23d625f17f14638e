module go_executor

go 1.19

require tillerkv v0.0.0

replace tillerkv => ../../../bindings/go
