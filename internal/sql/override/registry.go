package override

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function"

	"github.com/vinterhall/vinterdb/internal/sql/wire"
)

// callBinder builds a call from arguments that have been converted to the function's parameter kinds.
type callBinder func(ctx *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error)

type functionGroup struct {
	names string
	// parameters has one key of argumentConversions for each argument. Those after * repeat. Any
	// other character passes the argument unchanged, except that ! refuses it.
	parameters string
	bind       callBinder
}

// functionGroups lists the supported functions of the library. test/differential compares each with MariaDB.
var functionGroups = []functionGroup{
	{`connection_id current_user user database schema found_rows row_count last_insert_id values sleep random_bytes uuid pi isnull
		get_format char extract timestampdiff any_value row_number rank dense_rank percent_rank first_value last_value`, "", bindBuiltIn},
	{"rand", "!", bindBuiltIn}, // With a seed, the library returns one number for all rows.
	{"lag lead", "", bindRowOffset},
	{"ntile", "", bindTile},

	{"count sum avg", "", newAggregate},
	{"min max", "", bindMinimumOrMaximum},
	{"group_concat", "", bindGroupConcat},
	{"bit_and bit_or bit_xor", "u", bindBuiltIn},
	{"std stddev stddev_pop stddev_samp variance var_pop var_samp", "f", bindBuiltIn},

	{"coalesce ifnull", "", bindCoalesce},
	{"if nullif", "", bindIf},
	{"field", "", bindField},
	{"greatest least", "", bindExtremum},

	{"sqrt ln log log2 log10 sin cos tan cot asin acos atan atan2 radians", "ff", bindBuiltIn},
	{"exp pow power degrees", "ff", bindUnboundedFloat},
	{"sign", "f", bindSign},
	{"abs", "n", bindAbsolute},
	{"ceil ceiling floor truncate", "ni", bindWithCopiedDecimal},
	{"round", "ni", bindRound},
	{"format", "ni!", bindFormat},
	{"mod", "", bindModulo},
	{"bin oct hex conv", "-ii", bindBaseConversion},
	{"bit_count", "u", bindBitCount},
	{"inet_ntoa", "u", bindAddressFormat},

	{"concat concat_ws lower upper lcase ucase md5 sha sha1 to_base64", "*s", bindStringFunction},
	{"sha2 bin_to_uuid", "si", bindStringFunction},
	{"elt", "i*s", bindStringFunction},
	{"make_set", "u*s", bindStringFunction},
	{"regexp_substr", "ss!", bindStringFunction},
	{"regexp_replace", "sss!", bindRegexpReplace},
	{`length octet_length bit_length char_length character_length crc32 from_base64 unhex strcmp find_in_set regexp_like is_uuid
		compress uncompress uncompressed_length inet6_aton inet6_ntoa is_ipv4 is_ipv6 is_ipv4_compat is_ipv4_mapped json_quote`, "*s", bindBuiltIn},
	{"uuid_to_bin", "si", bindBuiltIn},
	{"quote", "s", bindQuote},
	{"charset collation", "", bindCollationName},
	{"ltrim rtrim replace reverse instr ascii ord inet_aton", "*s", bindOnText},
	{"left right substring substr mid repeat", "sii", bindOnText},
	{"locate substring_index", "ssi", bindOnText},
	{"lpad rpad", "sis", bindOnText},
	{"insert", "siis", bindOnText},
	{"space", "i", bindOnText},

	{"date year quarter month monthname day dayofmonth dayofweek dayofyear weekday weekofyear yearweek last_day to_days", "di", bindStringFunction},
	{"curdate current_date curtime current_time now current_timestamp localtime localtimestamp sysdate utc_timestamp", "", bindClock},
	{"week", "di", bindWeek},
	{"from_days", "i", bindFromDays},
	{"convert_tz", "dss", bindDatetimeConversion},
	{"timestamp", "d!", bindDatetimeConversion},
	{"unix_timestamp", "d", bindUnixTimestamp},
	{"from_unixtime", "ns", bindFromUnixTime},
	{"datediff", "dd", bindDateDifference},
	{"date_add date_sub adddate subdate", "", bindIntervalArithmetic},
	{"date_format dayname", "ds", bindDateFormat},
	{"str_to_date", "ss", bindDateParser},
	{"time time_to_sec hour minute second microsecond", "", bindTimeConversion},
	{"timediff", "", bindTimeDifference},
	{"time_format", "-s", bindTimeFormat},

	{"json_valid", "", bindBuiltIn},
	{"json_array json_arrayagg", "*v", bindBuiltIn},
	{"json_object json_objectagg", "*sv", bindBuiltIn},
	{"json_set json_insert json_replace json_array_append json_array_insert", "j*sv", bindJSONChange},
	{"json_remove", "j*s", bindJSONChange},
	{"json_depth", "j", bindBuiltIn},
	{"json_search", "j*s", bindJSONSearch},
	{"json_type json_length json_keys", "js", bindJSONProperty},
	{"json_contains json_overlaps", "jjs", bindJSONComparison},
	{"json_extract json_contains_path", "j*s", bindJSONLookup},
	{"json_value", "js!", bindJSONLookup},
	{"json_merge json_merge_preserve json_merge_patch", "*j", bindJSONMerge},
	{"json_unquote", "s", bindJSONUnquote},
}

var supportedFunctions = func() map[string]functionGroup {
	groups := map[string]functionGroup{}
	for _, group := range functionGroups {
		for _, name := range strings.Fields(group.names) {
			groups[name] = group
		}
	}
	return groups
}()

var builtIns = function.NewRegistry()

func bindBuiltIn(ctx *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	return builtIns[name].NewInstance(ctx, arguments)
}

func (group functionGroup) getParameterKind(index int) byte {
	fixed, repeated, _ := strings.Cut(group.parameters, "*")
	if index < len(fixed) {
		return fixed[index]
	}
	repeated = cmp.Or(repeated, "-")
	return repeated[(index-len(fixed))%len(repeated)]
}

// LookUpFunction returns the replacement of the library's function name, which is in
// lower case. The replacement of a function that is not in functionGroups refuses every call.
func LookUpFunction(name string) (sql.Function, bool) {
	return sql.FunctionN{Name: name, Fn: func(ctx *sql.Context, arguments ...sql.Expression) (sql.Expression, error) {
		group, isSupported := supportedFunctions[name]
		if !isSupported {
			return nil, wire.NewNotSupportedError("the function %s", strings.ToUpper(name))
		}
		for index, argument := range arguments {
			if kind := group.getParameterKind(index); kind == '!' {
				return nil, wire.NewNotSupportedError("argument %d of %s", index+1, strings.ToUpper(name))
			} else if convert := argumentConversions[kind]; convert != nil {
				arguments[index] = convert(ctx, argument)
			}
		}
		// The library checks the argument count for every binder. Its GROUP_CONCAT is only a stub.
		if _, err := bindBuiltIn(ctx, name, slices.Clone(arguments)); sql.ErrInvalidArgumentNumber.Is(err) && name != groupConcatName {
			return nil, err
		}
		return group.bind(ctx, name, arguments)
	}}, builtIns[name] != nil
}
