// One statement of Millrace's SQL. Types, functions and options are plain names here: the planner knows them,
// so they stay usable as column names and a misspelt one gets a message that lists the choices.
grammar Sql;

options { caseInsensitive = true; }

statement
    : CREATE STREAM ifAbsent? name '(' column (',' (watermark | column))* ')' settings? EOF # createStream
    | CREATE (OR REPLACE)? QUERY ifAbsent? name before=settings? AS selects after=settings? EOF # createQuery
    | CREATE (OR REPLACE)? ALARM ifAbsent? name before=settings? alarm after=settings? EOF # createAlarm
    | DROP (QUERY | ALARM) ifPresent? name CASCADE? EOF                   # dropQuery
    | PURGE (QUERY | ALARM) name EOF                                      # purgeQuery
    | DROP (STREAM | TABLE) ifPresent? name CASCADE? EOF                  # dropStream
    | (ACKNOWLEDGE | CLEAR) ALARM name (WHERE where=condition)? settings* EOF # handleAlarm
    | SHELVE ALARM name (WHERE where=condition)? hold settings* EOF       # handleAlarm
    | ALTER (STREAM | TABLE) name ADD COLUMN? column (',' ADD COLUMN? column)* EOF # alterStream
    | ALTER TABLE name step=IDENTIFIER REPLACE (staged=STRING (EXPECTING count=INTEGER unit=IDENTIFIER)?)? EOF # replaceRows
    | ALTER STREAM name SET '(' setting (',' setting)* ')' EOF            # setRetention
    | CREATE TABLE ifAbsent? table=name '(' tableColumn (',' tableColumn)*
      (',' PRIMARY KEY '(' key+=name (',' key+=name)* ')' (NOT ENFORCED)?)? ')' settings? EOF # createTable
    | CREATE (OR REPLACE)? SINK ifAbsent? sink=name FROM query=name (LIKE pattern=STRING)? settings EOF # createSink
    | verb=DROP SINK ifPresent? name EOF                                  # orderSink
    | ALTER SINK name verb=(PAUSE | RESUME) EOF                           # orderSink
    | ownership EOF                                                       # alterOwnership
    | APPLY (name | ',' | '*')* EOF                                       # apply
    | write settings* EOF                                                 # writeRows
    | inquiry EOF                                                         # ask
    ;

ownership
    : ALTER (QUERY | ALARM) query=name OWNER TO owner=name                # changeOwner
    | ALTER (TEAM | ROLE) team=name (ADD | DROP) USER user=name           # changeTeam
    | ALTER (TEAM | ROLE | USER) owner=name SET ('(' quota ')' | quota)   # limitOwner
    ;

quota : name '=' (INTEGER | NULL) ;

// A SELECT that is answered once, from a query's results or a table. It is no statement of a request.
wholeRead : read EOF ;

read
    : SELECT DISTINCT? readItem (',' readItem)*
      (FROM (function=IDENTIFIER '(' query=name ')' | query=name | '(' inner=read ')') (AS? alias=name)??)?
      (WHERE where=condition)?
      (GROUP BY keys+=condition (',' keys+=condition)*)?
      (HAVING having=condition)?
      (ORDER BY sortKey (',' sortKey)*)?
      (LIMIT count=rowCount)? (OFFSET offset=rowCount)?
    ;

readItem : name '.' '*' | item ;

rowCount : (INTEGER | PARAMETER) ('::' name)? | ALL ;

inquiry
    : SHOW CREATE ALL                                                     # showCreateAll
    | SHOW CREATE subject                                                 # showCreate
    | SHOW name (LIKE pattern=STRING)? limit?                             # show
    | (DESCRIBE | DESC) subject                                           # describe
    | EXPLAIN (QUERY | ALARM)? name                                       # explainQuery
    | EXPLAIN (CREATE (OR REPLACE)? QUERY name settings? AS)? selects settings? # explainSelect
    ;

write
    : (INSERT | UPSERT) INTO name ('(' columns+=name (',' columns+=name)* ')')? VALUES tuple (',' tuple)* # upsert
    | UPDATE name SET assignment (',' assignment)* (WHERE where=condition)?                               # update
    | DELETE FROM name (WHERE where=condition)?                                                           # delete
    ;

tuple : '(' condition (',' condition)* ')' ;

assignment : name '=' condition ;

tableColumn : column (PRIMARY KEY (NOT ENFORCED)?)? ;

subject : kind=(STREAM | TABLE | QUERY | ALARM)? name ;

ifAbsent : IF NOT EXISTS ;

ifPresent : IF EXISTS ;

limit : LIMIT INTEGER ;

column : columnName=name type ;

type : name (PRECISION | VARYING)? ('(' size=INTEGER (',' INTEGER)? ')')? ((WITH | WITHOUT) TIME ZONE)? ;

watermark : WATERMARK FOR stamp=name AS follows=name ('-' interval)? ;

settings : WITH '(' setting (',' setting)* ')' ;

setting : (name | quotedKey=STRING) '=' (text=STRING | interval) ;

selects : (WITH named (',' named)*)? select (union select)* ;

named : name AS '(' selects ')' ;

union : UNION (ALL | DISTINCT)? ;

select
    : SELECT (DISTINCT (ON '(' distinctOn+=condition (',' distinctOn+=condition)* ')')?)? item (',' item)*
      FROM source (AS? alias=name)?? join*
      (WHERE where=condition)?
      (GROUP BY keys+=condition (',' keys+=condition)*)?
      (HAVING having=condition)?
      (ORDER BY sortKey (',' sortKey)*)?
      limit?
    ;

// An alias is taken only where nothing else fits, so that LEFT and ON are not read as one.
join
    : (INNER | (LEFT | other=(RIGHT | FULL | CROSS | NATURAL)) OUTER?)? JOIN relation (AS? alias=name)??
      (ON on=condition | USING '(' shared+=name (',' shared+=name)* ')')
    ;

sortKey : condition (ASC | DESC)? (NULLS nulls=IDENTIFIER)? ;

item : '*' | condition (AS? name)? ;

source : TABLE '(' window ')' | window | function=IDENTIFIER '(' raised=name ')' | relation ;

relation : (name | '(' selects ')') recognize? ;

// The planner reads the words of rowsPerMatch and of the skip, so that they stay names elsewhere.
recognize
    : MATCH_RECOGNIZE '('
      (PARTITION BY keys+=condition (',' keys+=condition)*)?
      (ORDER BY sortKey (',' sortKey)*)?
      (MEASURES measure (',' measure)*)?
      rowsPerMatch?
      (AFTER MATCH SKIP_WORD skip+=name skip+=name skip+=name??)?
      PATTERN '(' rowPattern ')' (WITHIN interval)?
      (SUBSET subset (',' subset)*)?
      (DEFINE definition (',' definition)*)?
      ')'
    ;

// With one row for each match, RUNNING and FINAL mean the same.
measure : (RUNNING | FINAL)?? condition AS name ;

rowsPerMatch : (IDENTIFIER | ALL) IDENTIFIER PER MATCH ((SHOW | WITH | IDENTIFIER) IDENTIFIER IDENTIFIER)? ;

rowPattern : patternSeries ('|' patternSeries)* ;

patternSeries : patternFactor+ ;

// The anchors, the braces and PERMUTE's commas are here only so that the planner can say what to write instead.
patternFactor
    : (name | '(' group=rowPattern (comma=',' rowPattern)* ')' | anchor=('^' | DOLLAR) | OPEN_BRACE '-' excluded=rowPattern '-' CLOSE_BRACE) quantifier?
    ;

quantifier
    : ('*' | '+' | QUESTION | OPEN_BRACE (least=INTEGER | least=INTEGER? comma=',' most=INTEGER?) CLOSE_BRACE) reluctant=QUESTION?
    ;

subset : variable=name '=' '(' members+=name (',' members+=name)* ')' ;

definition : name AS condition ;

window
    : function=IDENTIFIER '(' TABLE? relation ',' (DESCRIPTOR '(' time=name ')' | time=name) (',' interval)+
      (',' zone=STRING)? ')'
    ;

alarm
    : ON source (AS? alias=name)?? join*
      (PER keys+=alarmKey (',' keys+=alarmKey)*)?
      (TIMED BY timedBy=name)?
      (WHERE where=condition)?
      RAISE WHEN (SILENT silence=hold roster? | raise=trigger)
      (CLEAR WHEN clear=trigger)?
      (REPORT item (',' item)*)?
    ;

roster : EXPECTING table=name (WHERE where=condition)? ;

alarmKey : value (AS name)? ;

trigger : condition hold? ;

hold : FOR (interval | amount=(INTEGER | DECIMAL) UNIT) ;

interval : INTERVAL amount=(STRING | INTEGER | DECIMAL) UNIT? ;

condition
    : value test?                                     # tested
    | NOT condition                                   # negation
    | left=condition operator=AND right=condition     # connective
    | left=condition operator=OR right=condition      # connective
    ;

test
    : operator=('=' | '<>' | '!=' | '<' | '<=' | '>' | '>=') value    # comparison
    | NOT? BETWEEN low=value AND high=value                           # between
    | NOT? IN '(' condition (',' condition)* ')'                      # inList
    | NOT? (LIKE | ILIKE) value (ESCAPE STRING)?                      # like
    | IS NOT? NULL                                                    # nullTest
    | IS NOT? truth=(TRUE | FALSE | UNKNOWN)                          # truthTest
    | IS NOT? DISTINCT FROM value                                     # distinctTest
    ;

value
    : (INTEGER | DECIMAL | STRING | TRUE | FALSE | NULL)              # literal
    | PARAMETER                                                       # parameter
    | (TIMESTAMP | TIMESTAMPTZ | DATE) STRING                         # timestampLiteral
    | interval                                                        # intervalLiteral
    | EXTRACT '(' (name | STRING) FROM condition ')'                  # extract
    | POSITION '(' sought=value IN text=value ')'                     # position
    | SUBSTRING '(' condition ((',' condition)+ | FROM condition (FOR condition)? | FOR length=condition) ')' # substring
    | TRIM '(' side=(BOTH | LEADING | TRAILING)?
      (FROM condition | condition (from=FROM condition | ',' condition)?) ')' # trim
    | CAST '(' condition AS type ')'                                  # cast
    | CASE compared=condition? branch+ (ELSE otherwise=condition)? END # choice
    | (IDENTIFIER | REPLACE | LEFT | RIGHT)
      '(' ((variable=name '.')? star='*' | DISTINCT? condition (',' condition)* (ORDER BY by=sortKey)?)? ')'
      withinGroup? filter? over?                                      # call
    | (qualifier=name '.')? columnName=name                           # reference
    | '(' condition ')'                                               # parenthesized
    | value '::' type                                                 # postfixCast
    | sign=('-' | '+') value                                          # signed
    | time=value AT TIME ZONE zone=value                              # atZone
    | left=value operator='^' right=value                             # power
    | left=value operator=('*' | '/' | '%') right=value               # arithmetic
    | left=value operator=('+' | '-') right=value                     # arithmetic
    | '~' value                                                       # complement
    | left=value operator=('||' | '&' | '|' | '#' | '<<' | '>>' | '~' | '~*' | '!~' | '!~*') right=value # infix
    ;

withinGroup : WITHIN GROUP '(' ORDER BY condition ASC? ')' ;

over : (IGNORE NULLS)? OVER '(' (PARTITION BY keys+=condition (',' keys+=condition)*)? (ORDER BY order=sortKey)? ')' ;

filter : FILTER '(' WHERE condition ')' ;

branch : WHEN when=condition THEN then=condition ;

name
    : IDENTIFIER | QUOTED_NAME
    | ACKNOWLEDGE | SHELVE | PAUSE | RESUME | SINK
    | APPLY | OWNER | ROLE | TEAM | TO | USER
    | ALARM | CLEAR | EXPECTING | FOR | ON | PER | RAISE | REPORT | SILENT | TIMED
    | BY | CAST | CREATE | DESCRIPTOR | DROP | END | ESCAPE | INTERVAL | QUERY | STREAM | TABLE | TIMESTAMP | UNIT
    | CROSS | DELETE | ENFORCED | FULL | INNER | INSERT | INTO | JOIN | KEY | LEFT | NATURAL | ON | OUTER | PRIMARY | RIGHT
    | SET | UPDATE | UPSERT | USING | VALUES
    | WATERMARK
    | AT | BOTH | DATE | EXTRACT | ILIKE | LEADING | POSITION | PRECISION | SUBSTRING | TIME | TIMESTAMPTZ | TRAILING
    | EXISTS | IF | OFFSET | TRIM | UNKNOWN | VARYING | WITHOUT | ZONE
    | ADD | ALL | ALTER | CASCADE | COLUMN | DESC | DESCRIBE | EXPLAIN | LIMIT | REPLACE | SHOW
    | AFTER | DEFINE | FINAL | RUNNING | MATCH | MATCH_RECOGNIZE | MEASURES | PATTERN | SKIP_WORD | SUBSET
    | ASC | FILTER | NULLS | ORDER | PURGE | UNION | WITHIN | IGNORE | OVER | PARTITION
    ;

// Reserved words.
AND : 'AND' ;
AS : 'AS' ;
BETWEEN : 'BETWEEN' ;
CASE : 'CASE' ;
DISTINCT : 'DISTINCT' ;
ELSE : 'ELSE' ;
FALSE : 'FALSE' ;
FROM : 'FROM' ;
GROUP : 'GROUP' ;
HAVING : 'HAVING' ;
IN : 'IN' ;
IS : 'IS' ;
LIKE : 'LIKE' ;
NOT : 'NOT' ;
NULL : 'NULL' ;
OR : 'OR' ;
SELECT : 'SELECT' ;
THEN : 'THEN' ;
TRUE : 'TRUE' ;
WHEN : 'WHEN' ;
WHERE : 'WHERE' ;
WITH : 'WITH' ;

// Words that also work as names.
ADD : 'ADD' ;
ALL : 'ALL' ;
ALTER : 'ALTER' ;
ASC : 'ASC' ;
BY : 'BY' ;
CASCADE : 'CASCADE' ;
CAST : 'CAST' ;
COLUMN : 'COLUMN' ;
CREATE : 'CREATE' ;
DESC : 'DESC' ;
DESCRIBE : 'DESCRIBE' ;
DESCRIPTOR : 'DESCRIPTOR' ;
DROP : 'DROP' ;
END : 'END' ;
ESCAPE : 'ESCAPE' ;
EXISTS : 'EXISTS' ;
EXPLAIN : 'EXPLAIN' ;
FILTER : 'FILTER' ;
IF : 'IF' ;
INTERVAL : 'INTERVAL' ;
LIMIT : 'LIMIT' ;
NULLS : 'NULLS' ;
OFFSET : 'OFFSET' ;
ORDER : 'ORDER' ;
PURGE : 'PURGE' ;
QUERY : 'QUERY' ;
REPLACE : 'REPLACE' ;
SHOW : 'SHOW' ;
STREAM : 'STREAM' ;
TABLE : 'TABLE' ;
TIMESTAMP : 'TIMESTAMP' ;
WATERMARK : 'WATERMARK' ;
UNIT : ('MILLISECOND' | 'SECOND' | 'MINUTE' | 'HOUR' | 'DAY' | 'WEEK' | 'MONTH' | 'YEAR') 'S'? ;
UNION : 'UNION' ;
IGNORE : 'IGNORE' ;
OVER : 'OVER' ;
PARTITION : 'PARTITION' ;
WITHIN : 'WITHIN' ;

// Words of functions and types, which work as names too.
AT : 'AT' ;
BOTH : 'BOTH' ;
DATE : 'DATE' ;
EXTRACT : 'EXTRACT' ;
ILIKE : 'ILIKE' ;
LEADING : 'LEADING' ;
POSITION : 'POSITION' ;
PRECISION : 'PRECISION' ;
SUBSTRING : 'SUBSTRING' ;
TIME : 'TIME' ;
TIMESTAMPTZ : 'TIMESTAMPTZ' ;
TRAILING : 'TRAILING' ;
TRIM : 'TRIM' ;
UNKNOWN : 'UNKNOWN' ;
VARYING : 'VARYING' ;
WITHOUT : 'WITHOUT' ;
ZONE : 'ZONE' ;

// Words of alarms, which work as names too.
ALARM : 'ALARM' ;
ACKNOWLEDGE : 'ACKNOWLEDGE' ;
CLEAR : 'CLEAR' ;
SHELVE : 'SHELVE' ;
EXPECTING : 'EXPECTING' ;
FOR : 'FOR' ;
ON : 'ON' ;
PER : 'PER' ;
RAISE : 'RAISE' ;
REPORT : 'REPORT' ;
SILENT : 'SILENT' ;
TIMED : 'TIMED' ;

// Words of patterns, which work as names too.
AFTER : 'AFTER' ;
DEFINE : 'DEFINE' ;
FINAL : 'FINAL' ;
MATCH : 'MATCH' ;
MATCH_RECOGNIZE : 'MATCH_RECOGNIZE' ;
MEASURES : 'MEASURES' ;
PATTERN : 'PATTERN' ;
RUNNING : 'RUNNING' ;
SKIP_WORD : 'SKIP' ;
SUBSET : 'SUBSET' ;

// Only a pattern has these.
OPEN_BRACE : '{' ;
CLOSE_BRACE : '}' ;
QUESTION : '?' ;
DOLLAR : '$' ;

// Words of sinks, which work as names too.
PAUSE : 'PAUSE' ;
RESUME : 'RESUME' ;
SINK : 'SINK' ;

// Words of rules as code, which work as names too.
APPLY : 'APPLY' ;
OWNER : 'OWNER' ;
ROLE : 'ROLE' ;
TEAM : 'TEAM' ;
TO : 'TO' ;
USER : 'USER' ;

// The words of tables and joins, which work as names too.
CROSS : 'CROSS' ;
DELETE : 'DELETE' ;
ENFORCED : 'ENFORCED' ;
FULL : 'FULL' ;
INNER : 'INNER' ;
INSERT : 'INSERT' ;
INTO : 'INTO' ;
JOIN : 'JOIN' ;
KEY : 'KEY' ;
LEFT : 'LEFT' ;
NATURAL : 'NATURAL' ;
OUTER : 'OUTER' ;
PRIMARY : 'PRIMARY' ;
RIGHT : 'RIGHT' ;
SET : 'SET' ;
UPDATE : 'UPDATE' ;
UPSERT : 'UPSERT' ;
USING : 'USING' ;
VALUES : 'VALUES' ;

OPEN : '(' ;
CLOSE : ')' ;
SEMICOLON : ';' ;

// RequestText shows the lexer every letter outside ASCII as an underscore.
IDENTIFIER : [A-Z_] [A-Z_0-9]* ;
QUOTED_NAME : '"' (~'"' | '""')* '"' ;
STRING : '\'' (~'\'' | '\'\'')* '\'' ;
PARAMETER : '$' [0-9]+ ;
INTEGER : [0-9]+ ;
DECIMAL : ([0-9]+ '.' [0-9]* | '.' [0-9]+) EXPONENT? | [0-9]+ EXPONENT ;
fragment EXPONENT : 'E' [+-]? [0-9]+ ;

SPACE : ([ \t\r\n\f]+ | '--' ~[\r\n]* | '/*' COMMENT_TEXT '*'+ '/') -> skip ;
fragment COMMENT_TEXT : (~'*' | '*'+ ~[*/])* ;

// Mistakes. Without the first, 0x10 would be the number 0 with the alias x10.
MALFORMED_NUMBER : (INTEGER | DECIMAL) IDENTIFIER ;
UNCLOSED : '/*' | '"' | '\'' ;
STRAY : . ;
