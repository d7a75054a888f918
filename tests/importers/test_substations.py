import pytest

from ridethrough.importers.conventions import DecimalMark
from ridethrough.importers.substations import read_substations
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.pipeline import Source

HEADER = "substation,region,district,value,rate\n"
CLEAN = HEADER + "a-1,North,Old Town,1234.5,30\n007,North,Harbor,0.25,0.5\nNO,South,Harbor,3,\n"
SEMICOLONS = CLEAN.replace(",", ";").replace(".", ",")


@pytest.fixture
def read_text(tmp_path):
    def read_content(content, **options):
        path = tmp_path / "substations.csv"
        path.write_bytes(content if isinstance(content, bytes) else content.encode())
        return read_substations(path, **options)

    return read_content


SPREADSHEET_FORMS = {
    "clean": CLEAN,
    "bom and crlf": "\ufeff" + CLEAN.replace("\n", "\r\n"),
    "carriage returns": CLEAN.replace("\n", "\r"),
    "semicolons and decimal commas": SEMICOLONS,
    "separator line": "sep=;\n" + SEMICOLONS,
    "tabs": CLEAN.replace(",", "\t"),
    "title rows": 'Substation,,,,\n"Exported 2025-01-01, by name"\n\n' + CLEAN,
    "empty rows": CLEAN.replace("\n", "\n,,,,\n\n"),
    "empty columns": "".join(f",{line},,\n" for line in CLEAN.splitlines()),
    "repeated header": CLEAN.replace("NO,", HEADER + "NO,"),
    "header case": CLEAN.replace(HEADER, "Substation Name,REGION,District,Value,Rate\n"),
    "label case and spacing": CLEAN.replace("North,Old Town", "NORTH ,old  town"),
    "padding": CLEAN.replace(",", " , "),
    "comma grouping": CLEAN.replace("1234.5", '"1,234.5"'),
    "point grouping": SEMICOLONS.replace("1234", "1.234"),
    "space grouping": SEMICOLONS.replace("1234", "1\xa0234"),
    "quoted decimal commas": CLEAN.replace("1234.5", '"1234,5"').replace("0.25,0.5", '"0,25","0,5"'),
    "exponent": CLEAN.replace("0.25", "2.5E-01"),
    "column order": "".join(",".join(reversed(line.split(","))) + "\n" for line in CLEAN.splitlines()),
}


@pytest.mark.parametrize("form", SPREADSHEET_FORMS)
def test_spreadsheet_form_gives_the_clean_result(read_text, form):
    table = read_text(SPREADSHEET_FORMS[form])
    assert table.sources == [Source("a-1", 1234.5, 30), Source("007", 0.25, 0.5), Source("NO", 3, None)]
    assert list(table.labels_by_level.items()) == [
        ("region", ["north", "north", "south"]),
        ("district", ["old-town", "harbor", "harbor"]),
    ]


@pytest.mark.parametrize(
    ("content", "expected"),
    [
        ("", "the file is empty"),
        (HEADER, "no rows below its header"),
        ("site,value\na,1", 'line 1: no column is named "substation"'),
        ("name,value,Value\na,1,2", 'two columns are named "value"'),
        ("name,valeu\na,1", 'the column "valeu" resembles "value"'),
        ("name,Rate (per minute)\na,1", 'the column "Rate (per minute)" resembles "rate"'),
        ("name,value\na,1,5", "line 2: the row has 3 cells but the header has 2"),
        ('name,value\n"a,1\nb,2', "line 2: invalid CSV"),
        (b"name\na\nM\xfcnchen", 'line 3: the file is not UTF-8 text; save it as "CSV UTF-8"'),
        ("name;value\na;1.234", 'line 2: value "1.234" may have a decimal mark or a thousands separator'),
        ('name,value\na,"1,234"', "--decimal-mark"),
        ("name;value\na;1,5\nb;2.5", 'line 3: value "2.5" is not a number with a decimal comma'),
        ("name,value\na,NaN", 'value "NaN" is not a number'),
        ("name,value\na,5 MW", 'value "5 MW" is not a number'),
        ("name,value\na,1e999", 'value "1e999" is out of range'),
        ("title\n\nname,rate\na,-1", 'line 4: rate "-1" is out of range'),
        ("name,value\na,", "line 2: value is empty"),
        ("name,region\na,North\nb,", "line 3: region is empty; repeat the group's name"),
        ("name,value\na,1\nTotal:,1", 'line 3: name "Total:" marks a summary row'),
        ("name\nOld Town\nold-town", 'line 3: name "old-town" repeats the source name "old-town" of line 2'),
        ("name\n???", "needs a letter or digit"),
        ("name\n\x1b[32ma", 'name "\\u001b[32ma" contains a control character'),
        ("name,zone\na,A+\nb,A-", 'line 3: zone "A-" differs from "a+" only in punctuation'),
        ("name,area,region\na,1,x\nb,1,y\nc,2,z", "--levels area,region"),
    ],
)
def test_invalid_or_ambiguous_table_names_the_cause(read_text, content, expected):
    with pytest.raises(InvalidInputError, match=r"substations\.csv: ") as raised:
        read_text(content)
    assert expected in str(raised.value)


@pytest.mark.parametrize(("mark", "expected"), [(DecimalMark.POINT, 1.234), (DecimalMark.COMMA, 1234)])
def test_decimal_mark_option_resolves_ambiguity(read_text, mark, expected):
    assert read_text("name;value\na;1.234", decimal_mark=mark).sources == [Source("a", expected)]


def test_later_cell_resolves_an_ambiguous_one(read_text):
    assert read_text("name;value;rate\na;1.234;0,5").sources == [Source("a", 1234, 0.5)]


def test_invalid_names_are_converted_and_reported(read_text):
    table = read_text("name\nOld Town - 2\nZ\xfcrich (Ost)\nvalid_1")
    assert [source.name for source in table.sources] == ["Old-Town-2", "Zurich-Ost", "valid_1"]
    assert table.renamed_sources == {"Old Town - 2": "Old-Town-2", "Z\xfcrich (Ost)": "Zurich-Ost"}
    assert [source.aliases for source in table.sources] == [("Old Town - 2",), ("Z\xfcrich (Ost)",), ()]


def test_columns_and_levels_can_be_selected(read_text):
    overrides = {"name": "Site", "value": "Peak MW", "rate": ""}
    table = read_text("Site,Control Area,Peak MW,Rates\na,X,5,9", levels=["Control Area"], column_overrides=overrides)
    assert table.sources == [Source("a", 5)]
    assert (table.labels_by_level, table.ignored_headers) == ({"control_area": ["x"]}, ["Rates"])


@pytest.mark.parametrize(
    "content", ["name#value\nO'Hare#1\nb#2", "'name','value'\n'O''Hare','1'\n'b','2'", "name,value\n'O,Hare',1\nb,2"]
)
def test_hash_separator_and_single_quotes_need_no_option(read_text, content):
    alias = "O,Hare" if "O,Hare" in content else "O'Hare"
    assert read_text(content).sources == [Source("O-Hare", 1, aliases=(alias,)), Source("b", 2)]


def test_leading_apostrophes_are_not_quotes(read_text):
    assert read_text("name,value\n's-Hertogenbosch,1\n't Zand,2").sources == [
        Source("s-Hertogenbosch", 1, aliases=("'s-Hertogenbosch",)),
        Source("t-Zand", 2, aliases=("'t Zand",)),
    ]


def test_column_whose_first_word_is_another_word_is_ignored(read_text):
    assert read_text("name,Rated kV,valve count\na,110,2").ignored_headers == ["Rated kV", "valve count"]


def test_names_with_one_transliteration_stay_distinct_in_any_row_order(read_text):
    rows = ["青山,青山", "清山,清山"]
    table, reversed_table = (read_text("\n".join(["name,zone", *order])) for order in (rows, rows[::-1]))
    assert len(set(table.sources)) == len(set(table.labels_by_level["zone"])) == 2
    assert table.sources == reversed_table.sources[::-1]


def test_metrics_are_read_for_each_source(read_text):
    table = read_text("name;Metrics\na;mw, hz\nb;mw\nc;")
    assert table.sources == [
        Source("a", metrics=("mw", "hz")),
        Source("b", metrics=("mw",)),
        Source("c"),
    ]


@pytest.mark.parametrize(
    ("content", "expected"),
    [
        ("name,metrics\na,mw\nb,power (MW)", 'line 3: metrics "power .MW." is not a list of names'),
    ],
)
def test_invalid_metrics_are_refused(read_text, content, expected):
    with pytest.raises(InvalidInputError, match=expected):
        read_text(content)


@pytest.mark.parametrize(
    "row",
    [
        "North Total,North,7",
        "Total (MW),North,7",
        "Total North,North,7",
        "Total load,North,30",
        "Summe,,30",
        "#N/A,North,5",
        "#REF!,North,5",
        "c,n/a,5",
        "Substation,Area,5",
    ],
)
def test_a_row_that_is_no_substation_is_refused(read_text, row):
    with pytest.raises(InvalidInputError, match=r"line 4: .*(summary row|missing value|column name)"):
        read_text(f"substation,region,value\na,North,10\nb,North,20\n{row}\n")


@pytest.mark.parametrize(
    "content",
    [
        "\ufeffsubstation,region\na,North\n\ufeffSubstation,Region\nTotal-Refinery,South\n",
        "Source:,SCADA export,2025\nsubstation,kV\na,110\nTotal-Refinery,220\n",
        "name,type,value\na,Substation,1\nTotal-Refinery,Substation,2\n",
    ],
)
def test_title_lines_and_repeated_headers_are_no_substations(read_text, content):
    assert [source.name for source in read_text(content).sources] == ["a", "Total-Refinery"]


def test_similar_group_names_conflict_only_within_one_parent(read_text):
    content = "name,region,district\na,West,San Jose\nb,West,Hill\nc,Island,San José\nd,Island,Coast\n"
    assert read_text(content).labels_by_level["district"] == ["san-jose", "hill", "san-jose", "coast"]
    with pytest.raises(InvalidInputError, match='line 6: district "San José" differs from "san jose" only in'):
        read_text(content + "e,West,San José\n")


@pytest.mark.parametrize("form", SPREADSHEET_FORMS)
def test_attributes_are_equal_in_every_spreadsheet_form(read_text, form):
    sources = read_text(SPREADSHEET_FORMS[form], attribute_columns=["value", "rate"]).sources
    assert [source.attributes for source in sources] == [
        {"value": 1234.5, "rate": 30},
        {"value": 0.25, "rate": 0.5},
        {"value": 3},
    ]


def test_an_attribute_is_a_number_only_if_no_digit_is_lost(read_text):
    cells = {"138": 138, "-13,8": -13.8, "\N{MINUS SIGN}2": -2, "0": 0, "1.000,5": 1000.5}
    cells |= {text: text for text in ("007", "12345678901234567", "1e999", "n/a", "138 kV", "=A1")}
    rows = "".join(f"s{index};{cell}\n" for index, cell in enumerate(cells))
    table = read_text(f"name;Größe (kV)\n{rows}empty;\n", attribute_columns=["Größe (kV)"])
    assert [source.attributes for source in table.sources] == [*({"grosse_kv": item} for item in cells.values()), None]
    assert not table.ignored_headers


def test_an_attribute_does_not_change_the_decimal_mark_of_the_values(read_text):
    [source] = read_text('name,value,feeders\na,1.500,"1,2"\n', attribute_columns=["feeders"]).sources
    assert source.value == 1.5


def test_an_attribute_can_be_a_level_or_have_another_header(read_text):
    options = {"attribute_columns": ["district", "Nominal"], "column_overrides": {"nominal": "U (kV)"}}
    table = read_text("name,district,U (kV)\na,Old Town,20\n", **options)
    assert (
        table.sources[0].attributes == {"district": "Old Town", "Nominal": 20} and "district" in table.labels_by_level
    )


@pytest.mark.parametrize(
    ("columns", "message"),
    [
        (["volts"], 'line 1: no column is named "volts"; the columns are "name", "kv"'),
        (["kv"], 'line 2: kv "1.234" may have a decimal mark or a thousands separator'),
        (["%"], '--attribute: "%" needs a letter or digit'),
        (["é", "e"], "--attribute: name at most 64 columns, distinct without accents"),
    ],
)
def test_an_unusable_attribute_column_is_refused(read_text, columns, message):
    with pytest.raises(InvalidInputError) as error:
        read_text("name;kv\na;1.234\n", attribute_columns=columns)
    assert message in str(error.value)
